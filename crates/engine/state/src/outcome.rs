//! The recorded outcomes of transaction ids (R11).
//!
//! One record holds the outcomes of a block of sequence numbers of one client, as runs. Each run is a
//! varint of its length times 4 plus its outcome.

use std::hash::Hasher;
use std::ops::Range;

use siphasher::sip::SipHasher24;
use stampede_protocol::encoding::{ShortBuffer, read_slice, read_varint, write_slice};
use stampede_protocol::frame::decode_next;
use stampede_protocol::id::{ClientId, TransactionId};

const BLOCK_LENGTH: u64 = TransactionId::BLOCK_LENGTH;

/// What is recorded for one transaction id.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Outcome {
    /// Nothing yet.
    Unrecorded,
    /// The transaction committed.
    Committed,
    /// The transaction did not and cannot commit.
    Aborted,
    /// A forced recovery may have lost the outcome, and a caller has been told so.
    Expired,
}

/// Consecutive sequence numbers with one outcome.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Run {
    outcome: Outcome,
    length: u64,
}

impl Run {
    const EMPTY: Self = Self { outcome: Outcome::Unrecorded, length: 0 };

    #[inline(always)]
    fn from_bits(bits: u64) -> Self {
        use Outcome::*;
        Self {
            outcome: [Unrecorded, Committed, Aborted, Expired][bits as usize % 4],
            length: u64::from(bits as u32 / 4),
        }
    }

    #[inline(always)]
    fn to_bits(self) -> u64 {
        self.length * 4 + self.outcome as u64
    }

    #[inline(always)]
    fn read(input: &mut &[u8]) -> Option<Self> {
        if input.is_empty() { None } else { read_varint(input).map(Self::from_bits) }
    }
}

/// The log record that gives one transaction id its outcome.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct OutcomeRecord<'a> {
    /// The group of the block's record: see [`encode_block_group`].
    pub group: &'a [u8],
    /// The position of the sequence number in its block.
    pub(crate) offset: u16,
    pub(crate) outcome: Outcome,
}

impl<'a> OutcomeRecord<'a> {
    #[inline(always)]
    pub(crate) fn new(group: &'a [u8], id: TransactionId, outcome: Outcome) -> Self {
        Self { group, offset: (id.sequence % BLOCK_LENGTH) as u16, outcome }
    }

    #[inline(always)]
    pub(crate) fn write(&self, output: &mut Vec<u8>) {
        output.extend_from_slice(&(self.offset * 4 + self.outcome as u16).to_le_bytes());
        write_slice(output, self.group);
    }

    #[inline(always)]
    pub(crate) fn read(input: &mut &'a [u8]) -> Option<Self> {
        let bits = u16::from_le_bytes(input.split_off(..2)?.try_into().ok()?);
        let Run { outcome, length: offset } = Run::from_bits(bits.into());
        let group = read_slice(input)?;
        let is_valid = offset < BLOCK_LENGTH && (1..=ShortBuffer::CAPACITY).contains(&group.len());
        is_valid.then_some(Self { group, offset: offset as u16, outcome })
    }

    /// Computes the change that adds this outcome to `runs`: appends the new bytes to `replacement`,
    /// and returns the bytes that they replace. Returns `None` if the id already has an outcome.
    #[inline(always)]
    pub(crate) fn compute_splice(
        &self,
        runs: &[u8],
        replacement: &mut ShortBuffer,
    ) -> Option<Range<usize>> {
        let mut added = Run { outcome: self.outcome, length: 1 };
        let mut remainder = runs;
        // Most ids extend the only run of their block.
        let only_run = Run { length: self.offset.into(), ..added };
        if Run::read(&mut remainder) == Some(only_run) && remainder.is_empty() {
            replacement.push_varint(Run { length: only_run.length + 1, ..added }.to_bits());
            return Some(0..runs.len());
        }
        remainder = runs;
        // The run before the one that covers the id, and where it is encoded.
        let (mut previous, mut replaced) = (Run::EMPTY, 0..0);
        let mut gap_before = u64::from(self.offset);
        let mut gap_after = 0;
        while let Some(run) = Run::read(&mut remainder) {
            if gap_before < run.length {
                gap_after = run.length - gap_before - 1;
                (run.outcome == Outcome::Unrecorded).then_some(())?;
                break;
            }
            gap_before -= run.length;
            previous = run;
            replaced = replaced.end..runs.len() - remainder.len();
        }
        if gap_before == 0 && previous.outcome == added.outcome {
            added.length += previous.length;
        } else {
            replaced.start = replaced.end;
        }
        replaced.end = runs.len() - remainder.len();
        if gap_after == 0
            && let Some(next) = Run::read(&mut remainder)
            && next.outcome == added.outcome
        {
            added.length += next.length;
            replaced.end = runs.len() - remainder.len();
        }
        let create_gap = |length| Run { length, ..Run::EMPTY };
        for run in [create_gap(gap_before), added, create_gap(gap_after)] {
            if run.length > 0 {
                replacement.push_varint(run.to_bits());
            }
        }
        Some(replaced)
    }
}

/// Returns the group of the replies of the client of `id`. It starts with the generation.
#[inline(always)]
pub fn encode_client_group(id: TransactionId) -> ShortBuffer {
    let mut group = ShortBuffer::default();
    group.push_varint(id.generation.0.into());
    group.push_fixed(id.client.0);
    group
}

/// Returns the group of the record that holds the outcome of `id`. It starts with the generation.
#[inline(always)]
pub fn encode_block_group(id: TransactionId) -> ShortBuffer {
    let mut group = encode_client_group(id);
    group.push_varint(id.sequence / BLOCK_LENGTH);
    group
}

/// Who has executed an id. The marks of one kind are stored like outcomes, in blocks of their own.
#[derive(Clone, Copy, Debug)]
pub enum OwnerMark<'a> {
    /// A principal that may not write every table.
    Restricted,
    /// The principal with this name.
    Principal(&'a str),
}

impl OwnerMark<'_> {
    /// Returns the group of the record that holds this mark of `id`. Its last byte tells it from that of an outcome.
    pub(crate) fn encode_group(self, id: TransactionId) -> ShortBuffer {
        let (client, suffix) = match self {
            Self::Restricted => (id.client, 0),
            Self::Principal(name) => {
                // A principal must not find a client id under which it writes another one's marks.
                let mut hasher = SipHasher24::new();
                hasher.write(&id.client.0.to_le_bytes());
                hasher.write(name.as_bytes());
                (ClientId(hasher.finish()), 1)
            }
        };
        let mut group = encode_block_group(TransactionId { client, ..id });
        group.push_byte(suffix);
        group
    }
}

/// Returns the outcome of `id` in the `runs` of its block.
pub(crate) fn find_outcome(mut runs: &[u8], id: TransactionId) -> Outcome {
    let mut end = 0;
    let run = std::iter::from_fn(|| Run::read(&mut runs)).find(|run| {
        end += run.length;
        id.sequence % BLOCK_LENGTH < end
    });
    run.unwrap_or(Run::EMPTY).outcome
}

/// Returns the number of committed ids in the `runs` of the record of `group`, or 0 if that holds [`OwnerMark`]s.
pub fn count_committed_ids(mut group: &[u8], mut runs: &[u8]) -> u64 {
    // The generation, the client and the block precede the last byte of a mark's group.
    if decode_next::<(u32, [u8; 8], u64)>(&mut group).is_ok() && !group.is_empty() {
        return 0;
    }
    let runs = std::iter::from_fn(|| Run::read(&mut runs));
    runs.filter(|run| run.outcome == Outcome::Committed).map(|run| run.length).sum()
}

/// Returns whether the `runs` of the block of `id` hold an outcome before it.
pub(crate) fn has_earlier_outcome(mut runs: &[u8], id: TransactionId) -> bool {
    Run::read(&mut runs).is_some_and(|first| {
        let gap = if first.outcome == Outcome::Unrecorded { first.length } else { 0 };
        gap < id.sequence % BLOCK_LENGTH
    })
}

/// Returns whether `runs`, from an untrusted source, cover at most one block.
pub fn is_valid_block(mut runs: &[u8]) -> bool {
    let lengths = std::iter::from_fn(|| Run::read(&mut runs)).map(|run| run.length);
    lengths.sum::<u64>() <= BLOCK_LENGTH
}

#[cfg(test)]
mod tests {
    use rand::rngs::SmallRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    fn create_id(sequence: usize) -> TransactionId {
        format!("1-2-3-{sequence}").parse().unwrap()
    }

    fn record_outcome(runs: &mut Vec<u8>, sequence: usize, outcome: Outcome) -> bool {
        let mut replacement = ShortBuffer::default();
        let record = OutcomeRecord::new(b"group", create_id(sequence), outcome);
        let range = record.compute_splice(runs, &mut replacement);
        range.map(|range| runs.splice(range, replacement.iter().copied())).is_some()
    }

    #[test]
    fn runs_keep_the_first_outcome_of_each_id() {
        for seed in 0..20 {
            let mut rng = SmallRng::seed_from_u64(seed);
            let (mut runs, mut expected) = (Vec::new(), [Outcome::Unrecorded; 100]);
            for _ in 0..300 {
                let sequence = rng.random_range(0..100);
                let outcome =
                    if rng.random_bool(0.9) { Outcome::Committed } else { Outcome::Aborted };
                let is_new = expected[sequence] == Outcome::Unrecorded;
                assert_eq!(record_outcome(&mut runs, sequence, outcome), is_new);
                if is_new {
                    expected[sequence] = outcome;
                }
                let found = std::array::from_fn(|index| find_outcome(&runs, create_id(index)));
                assert_eq!(found, expected);
            }
        }
    }

    #[test]
    fn commits_in_any_order_merge_into_one_run() {
        let mut runs = Vec::new();
        for sequence in (0..512).map(|index| index * 37 % 512) {
            record_outcome(&mut runs, sequence, Outcome::Committed);
        }
        assert_eq!(runs.len(), 2);
    }
}
