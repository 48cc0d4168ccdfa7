//! The checkouts that are in flight at the fault.

use std::time::Duration;

use rand::rngs::SmallRng;
use stampede_client::ClientOptions;

use super::{Primary, Roles, get_index};
use crate::bench::Deployment;
use crate::error::BenchError;
use crate::load::{Load, LoadOptions};
use crate::sale::rows::{format_item_key, format_shopper_key};
use crate::sale::{
    CartId, CheckoutStyle, DataSet, ItemId, OrderLog, RequestSource, SaleRequest, SaleWorkload,
    ShopperId, find_ids,
};
use crate::session::ClientSession;

/// Three in four checkouts of the burst leave an intent at the failing server.
const BURST_CHECKOUT_COUNT: usize = 3200;
/// One arrival per microsecond.
const BURST_RATE: u64 = 1_000_000;

/// Unpopular items and shoppers whose rows are on one server.
#[derive(Clone)]
struct Keys {
    items: Vec<ItemId>,
    shoppers: Vec<ShopperId>,
}

/// Checkouts that each touch all three servers. The home is the shopper's partition.
#[derive(Clone)]
pub(super) struct Burst {
    failing: Keys,
    stalled: Keys,
    surviving: Keys,
    sent_count: usize,
}

impl Burst {
    pub fn new(
        roles: &Roles,
        data_set: &DataSet,
        partition_count: u16,
    ) -> Result<Self, BenchError> {
        let find_keys = |primary: &Primary| {
            let find = |candidates, format_key: fn(u32) -> _| -> Vec<_> {
                let ids = find_ids(candidates, format_key, &primary.partitions, partition_count);
                ids.take(BURST_CHECKOUT_COUNT).collect()
            };
            let items = find(data_set.item_count / 10..data_set.item_count, format_item_key);
            let shoppers = find(0..data_set.shopper_count, format_shopper_key);
            if items.is_empty() || shoppers.is_empty() {
                let message = "failover needs more --stock-rows and --shoppers";
                return Err(BenchError::InvalidOptions(message.to_owned()));
            }
            Ok(Keys { items, shoppers })
        };
        Ok(Self {
            failing: find_keys(&roles.failing)?,
            stalled: find_keys(&roles.stalled)?,
            surviving: find_keys(&roles.surviving)?,
            sent_count: 0,
        })
    }

    /// Returns the items on which the burst leaves intents at the servers that are not paused.
    pub fn list_items(&self) -> Vec<ItemId> {
        [&self.failing.items[..], &self.surviving.items[..]].concat()
    }
}

impl RequestSource for Burst {
    fn draw_request(&mut self, _: &mut SmallRng) -> SaleRequest {
        self.sent_count += 1;
        let select_id = |ids: &[u32]| ids[self.sent_count % ids.len()];
        let (home, participant) = match self.sent_count % 4 {
            0 => (&self.failing, &self.surviving),
            _ => (&self.surviving, &self.failing),
        };
        let items = [select_id(&participant.items), select_id(&self.stalled.items)];
        SaleRequest::Checkout(
            CartId { shopper: select_id(&home.shoppers), slot: 0 },
            items[..].into(),
        )
    }
}

/// Pauses the server `roles.stalled`, and sends `burst`.
pub(super) fn stall_and_send(
    deployment: &mut Deployment,
    roles: &Roles,
    data_set: &DataSet,
    burst: Burst,
    options: &LoadOptions,
) -> Result<Load<OrderLog>, BenchError> {
    let seed = deployment.client_options.addresses[get_index(roles.surviving.server)].clone();
    let client_options =
        ClientOptions { addresses: vec![seed], ..deployment.client_options.clone() };
    let workload = SaleWorkload::new(data_set, CheckoutStyle::OneShot, burst);
    let session = ClientSession::new(&client_options, workload)?;
    deployment.get_local_cluster()?.pause_server(get_index(roles.stalled.server));
    // The lead time lets the stop time be set before the first arrival.
    let start_time = options.clock.get_time() + Duration::from_millis(1);
    let options =
        LoadOptions { start_time, rate: BURST_RATE, is_periodic: true, ..options.clone() };
    let load = Load::start(&options, vec![session]);
    load.stop_at(start_time + Duration::from_micros(BURST_CHECKOUT_COUNT as u64));
    Ok(load)
}
