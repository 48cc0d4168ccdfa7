//! Checks a hold history. Each test is necessary for strict serializability, so none reports a false anomaly.
//!
//! The final row of each order tells whether and when its writes committed. An expiry leaves no time, so a
//! hold counts as returned only once a read has found it absent.

use std::collections::BTreeMap;

use super::{
    HoldAnswer, HoldEvent, HoldHistory, HoldRequest, ItemState, OrderLine, OrderState, WAREHOUSES,
};
use crate::check::{Anomaly, AnomalyKind, CheckReport};

const MAX_ANOMALY_COUNT: usize = 10;

type Verdict = Result<(), (AnomalyKind, String)>;

/// One line of an order whose hold has committed.
struct HeldLine<'a> {
    order: usize,
    warehouse: usize,
    quantity: i64,
    state: &'a OrderState,
    hold: &'a HoldEvent,
    /// A time by which the units had returned.
    returned_us: u64,
}

struct Checker<'a> {
    history: &'a HoldHistory,
    /// The final row of each order that has a final read.
    final_orders: BTreeMap<usize, Option<&'a OrderState>>,
    /// By item.
    held_lines: BTreeMap<usize, Vec<HeldLine<'a>>>,
}

/// Checks that stock is conserved in every read, that a warehouse is skipped only when it lacks the units, and
/// that every answer agrees with the final orders.
pub fn check_holds(history: &HoldHistory) -> CheckReport {
    let checker = Checker::new(history);
    let find_anomaly = |event: &HoldEvent| {
        let (kind, explanation) = checker.check_event(event).err()?;
        Some(Anomaly { kind, explanation, transactions: vec![format!("{event:?}")] })
    };
    let count_answers = |predicate: fn(&HoldAnswer) -> bool| {
        history.events.iter().filter(|event| predicate(&event.answer)).count()
    };
    CheckReport {
        committed_count: count_answers(|answer| {
            matches!(answer, HoldAnswer::Order(_) | HoldAnswer::Item(_))
        }),
        aborted_count: count_answers(|answer| {
            matches!(answer, HoldAnswer::Aborted | HoldAnswer::Rejected { .. })
        }),
        unknown_count: count_answers(|answer| *answer == HoldAnswer::Unknown),
        snapshot_count: 0,
        anomalies: history.events.iter().filter_map(find_anomaly).take(MAX_ANOMALY_COUNT).collect(),
    }
}

fn require(condition: bool, kind: AnomalyKind, explanation: &str) -> Verdict {
    if condition { Ok(()) } else { Err((kind, explanation.to_owned())) }
}

impl<'a> Checker<'a> {
    fn new(history: &'a HoldHistory) -> Self {
        let mut checker =
            Self { history, final_orders: BTreeMap::new(), held_lines: BTreeMap::new() };
        for event in &history.events {
            if let (HoldRequest::ReadOrder(order), HoldAnswer::Order(state)) =
                (event.request, &event.answer)
            {
                checker.final_orders.insert(order, state.as_ref());
            }
        }
        for event in &history.events {
            match (event.request, &event.answer) {
                (HoldRequest::Hold(order), _)
                    if let Some(&Some(state)) = checker.final_orders.get(&order) =>
                {
                    for (line, &warehouse) in checker.get_lines(order).iter().zip(&state.warehouses)
                    {
                        let held = HeldLine {
                            order,
                            warehouse,
                            quantity: line.quantity.into(),
                            state,
                            hold: event,
                            returned_us: u64::MAX,
                        };
                        checker.held_lines.entry(line.item).or_default().push(held);
                    }
                }
                (HoldRequest::ReadItem(item), HoldAnswer::Item(state)) => {
                    for line in checker.held_lines.entry(item).or_default() {
                        if line.hold.end_us < event.start_us
                            && matches!(line.hold.answer, HoldAnswer::Order(_))
                            && line.state.paid_at.is_none()
                            && !state.holds.contains(&line.order)
                        {
                            line.returned_us = line.returned_us.min(event.end_us);
                        }
                    }
                }
                _ => {}
            }
        }
        checker
    }

    fn get_lines(&self, order: usize) -> &'a [OrderLine] {
        self.history.orders.get(order).map_or(&[], Vec::as_slice)
    }

    /// Returns the units that the lines with `is_selected` took of `item` in `warehouse`.
    fn sum_units(
        &self,
        item: usize,
        warehouse: usize,
        is_selected: impl Fn(&HeldLine) -> bool,
    ) -> i64 {
        let lines = self.held_lines.get(&item).into_iter().flatten();
        lines
            .filter(|line| line.warehouse == warehouse && is_selected(line))
            .map(|line| line.quantity)
            .sum()
    }

    fn can_supply(&self, taken: i64, line: &OrderLine) -> bool {
        taken + i64::from(line.quantity) <= self.history.warehouse_capacity.into()
    }

    fn check_event(&self, event: &HoldEvent) -> Verdict {
        use AnomalyKind::*;
        use HoldAnswer::*;
        use HoldRequest::*;
        let order = match (event.request, &event.answer) {
            (_, Malformed(cause)) => return require(false, GarbageRead, cause),
            (ReadItem(item), Item(state)) => return self.check_item(item, state),
            (ReadItem(_) | ReadOrder(_), _) => return Ok(()),
            (Hold(order) | Resend(order) | Duplicate(order) | Pay(order) | Cancel(order), _) => {
                order
            }
        };
        let Some(&last) = self.final_orders.get(&order) else {
            return require(false, GarbageRead, "The order has no final read.");
        };
        match (event.request, &event.answer) {
            (_, Unknown) => Ok(()),
            (Hold(_), Aborted | Rejected { .. }) if last.is_some() => {
                require(false, AbortedRead, "The order of a failed hold exists.")
            }
            (_, Aborted) => Ok(()),
            (Duplicate(_), answer) => require(
                matches!(answer, Rejected { line: None, .. }),
                FalseConditionFailure,
                "A duplicate did not fail on its first operation.",
            ),
            (Hold(_), &Rejected { line: Some(index), ref taken })
                if let Some(line) = self.get_lines(order).get(index) =>
            {
                self.check_rejection(event, line, taken)
            }
            (Pay(_) | Cancel(_), Rejected { line: Some(_), .. }) => Ok(()),
            (request, Order(Some(state))) => {
                let is_kept = last.is_some_and(|last| match request {
                    Pay(_) | Cancel(_) => last == state,
                    _ => (&last.warehouses, last.held_at) == (&state.warehouses, state.held_at),
                });
                require(
                    is_kept,
                    IncompatibleOrder,
                    "The answer differs from the final row of the order.",
                )?;
                require(
                    state.paid_at.and(state.cancelled_at).is_none(),
                    Oversell,
                    "The order was both paid and cancelled.",
                )?;
                if request == Hold(order) {
                    self.check_choices(event, order, state)
                } else {
                    Ok(())
                }
            }
            _ => require(false, GarbageRead, "The answer does not suit the request."),
        }
    }

    fn check_item(&self, item: usize, state: &ItemState) -> Verdict {
        for warehouse in 0..WAREHOUSES.len() {
            let [taken, sold] = [state.taken[warehouse], state.sold[warehouse]].map(i64::from);
            let held = self.sum_units(item, warehouse, |line| state.holds.contains(&line.order));
            let explanation = format!(
                "Warehouse {warehouse} has {taken} taken units, but {held} held and {sold} sold ones."
            );
            require(taken == held + sold, AnomalyKind::FracturedRead, &explanation)?;
            require(
                taken <= self.history.warehouse_capacity.into(),
                AnomalyKind::Oversell,
                "A warehouse gave more units than it had.",
            )?;
            let paid = self.sum_units(item, warehouse, |line| {
                line.state.paid_at.is_some() && !state.holds.contains(&line.order)
            });
            require(
                sold <= paid,
                AnomalyKind::MisappliedWrite,
                "More units are sold than were paid.",
            )?;
        }
        Ok(())
    }

    fn check_choices(&self, event: &HoldEvent, order: usize, state: &OrderState) -> Verdict {
        let may_be_taken = |other: &HeldLine| {
            other.state.held_at <= state.held_at
                && other.state.cancelled_at.is_none_or(|time| time >= state.held_at)
                && other.returned_us >= event.start_us
        };
        for (line, &chosen) in self.get_lines(order).iter().zip(&state.warehouses) {
            for skipped in 0..chosen.min(WAREHOUSES.len()) {
                let taken = self.sum_units(line.item, skipped, may_be_taken);
                let explanation = format!(
                    "{line:?} skipped warehouse {skipped}, which had at most {taken} taken units."
                );
                require(
                    !self.can_supply(taken, line),
                    AnomalyKind::FalseConditionFailure,
                    &explanation,
                )?;
            }
        }
        Ok(())
    }

    fn check_rejection(&self, event: &HoldEvent, line: &OrderLine, taken: &[i32]) -> Verdict {
        require(
            taken.len() == WAREHOUSES.len(),
            AnomalyKind::GarbageRead,
            "The error lacks the stock rows.",
        )?;
        let may_be_taken = |other: &HeldLine| {
            other.hold.start_us <= event.end_us && other.returned_us >= event.start_us
        };
        for (warehouse, &taken) in taken.iter().enumerate() {
            let is_true = !self.can_supply(taken.into(), line)
                && i64::from(taken) <= self.sum_units(line.item, warehouse, may_be_taken);
            require(
                is_true,
                AnomalyKind::FalseConditionFailure,
                &format!("Warehouse {warehouse} had the units of {line:?}."),
            )?;
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Two orders take one unit each, and the first is cancelled at `cancelled_at`. A read then finds `taken`.
    fn find_anomalies(
        cancelled_at: i64,
        taken: [i32; 3],
        duplicate_line: Option<usize>,
    ) -> Vec<AnomalyKind> {
        let create_order = |warehouse, held_at, cancelled_at| {
            HoldAnswer::Order(Some(OrderState {
                warehouses: vec![warehouse],
                held_at,
                paid_at: None,
                cancelled_at,
            }))
        };
        let events = [
            (HoldRequest::Hold(0), create_order(0, 10, None)),
            (HoldRequest::Hold(1), create_order(1, 20, None)),
            (
                HoldRequest::Duplicate(1),
                HoldAnswer::Rejected { line: duplicate_line, taken: Vec::new() },
            ),
            (
                HoldRequest::ReadItem(0),
                HoldAnswer::Item(ItemState { taken, sold: [0; _], holds: vec![1] }),
            ),
            (HoldRequest::ReadOrder(0), create_order(0, 10, Some(cancelled_at))),
            (HoldRequest::ReadOrder(1), create_order(1, 20, None)),
        ];
        let events = events
            .map(|(request, answer)| HoldEvent { start_us: 0, end_us: 1, request, answer })
            .into();
        let orders = vec![vec![OrderLine { item: 0, quantity: 1 }]; 2];
        let report = check_holds(&HoldHistory { warehouse_capacity: 1, orders, events });
        report.anomalies.iter().map(|anomaly| anomaly.kind).collect()
    }

    #[test]
    fn checker_finds_a_wrong_skip_a_lost_unit_and_a_later_failure() {
        assert_eq!(find_anomalies(30, [0, 1, 0], None), []);
        assert_eq!(find_anomalies(15, [0, 1, 0], None), [AnomalyKind::FalseConditionFailure]);
        assert_eq!(find_anomalies(30, [1, 1, 0], None), [AnomalyKind::FracturedRead]);
        assert_eq!(find_anomalies(30, [0, 1, 0], Some(0)), [AnomalyKind::FalseConditionFailure]);
    }
}
