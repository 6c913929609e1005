//! Counting distinct elements approximately, in strings that Valkey and Redis can read and write too.
//!
//! ```text
//! "HYLL" | form: u8 | 3 zeros | cached count: u64, stale if its top bit is set | registers
//! dense:  six bits for each, from the lowest bit of each byte
//! sparse: runs. 00nnnnnn and 01nnnnnn nnnnnnnn are n + 1 zeros. 1vvvvvnn is n + 1 of v + 1.
//! ```
//!
//! The estimate is from Otmar Ertl, "New cardinality estimation algorithms for HyperLogLog sketches".

use bytes::Bytes;
use tenure_resp::{Reply, Request};

use super::check_size;
use crate::events::Event;
use crate::failure::{Failure, Outcome, failure};
use crate::{STRING, Scope};

const INDEX_BITS: u32 = 14;
const REGISTERS: usize = 1 << INDEX_BITS;
/// The hash's other bits.
const RANK_BITS: usize = 64 - INDEX_BITS as usize;
const HASH_SEED: u64 = 0xadc8_3b19;
const HEADER_BYTES: usize = 16;
const DENSE: u8 = 0;
const SPARSE: u8 = 1;
const DENSE_BYTES: usize = HEADER_BYTES + REGISTERS * 6 / 8;
const MOST_SPARSE_BYTES: usize = 3000;
const MOST_SPARSE_RANK: u8 = 32;

struct Sketch {
    registers: Vec<u8>,
    is_dense: bool,
}

impl Sketch {
    /// The union of the first `count` keys.
    fn of(keys: &Scope<'_>, count: usize) -> Outcome<Sketch> {
        let mut sketch = Sketch { registers: vec![0; REGISTERS], is_dense: false };
        for entry in (0..count).filter_map(|key| keys.get(key)) {
            keys.work(REGISTERS)?;
            match entry.value.split_first_chunk::<HEADER_BYTES>() {
                _ if entry.kind != STRING => return Err(Failure::WrongType),
                Some(([b'H', b'Y', b'L', b'L', DENSE, ..], packed)) if entry.value.len() == DENSE_BYTES => {
                    sketch.merge_dense(packed);
                }
                Some(([b'H', b'Y', b'L', b'L', SPARSE, ..], runs)) => {
                    sketch
                        .merge_sparse(runs)
                        .ok_or_else(|| failure!("INVALIDOBJ Corrupted HLL object detected"))?;
                }
                _ => return Err(failure!("WRONGTYPE Key is not a valid HyperLogLog string value.")),
            }
        }
        Ok(sketch)
    }

    fn merge_dense(&mut self, packed: &[u8]) {
        self.is_dense = true;
        for (four, &[low, middle, high]) in
            self.registers.as_chunks_mut::<4>().0.iter_mut().zip(packed.as_chunks().0)
        {
            let bits = u32::from_le_bytes([low, middle, high, 0]);
            *four = std::array::from_fn(|at| four[at].max((bits >> (6 * at)) as u8 & 63));
        }
    }

    fn merge_sparse(&mut self, mut runs: &[u8]) -> Option<()> {
        let mut rest = &mut self.registers[..];
        while let Some(&code) = runs.split_off_first() {
            let (rank, less_one) = match code {
                ..0x40 => (0, code.into()),
                0x40..0x80 => (0, usize::from(code & 63) << 8 | usize::from(*runs.split_off_first()?)),
                0x80.. => ((code >> 2 & 31) + 1, usize::from(code & 3)),
            };
            rest.split_off_mut(..=less_one)?.iter_mut().for_each(|register| *register = rank.max(*register));
        }
        rest.is_empty().then_some(())
    }

    /// Returns whether anything changed.
    fn add(&mut self, element: &[u8]) -> bool {
        let hash = murmur2::murmur64a(element, HASH_SEED);
        let rank = (hash >> INDEX_BITS | 1 << RANK_BITS).trailing_zeros() as u8 + 1;
        let register = &mut self.registers[hash as usize % REGISTERS];
        std::mem::replace(register, rank.max(*register)) < rank
    }

    fn encode(&self) -> Bytes {
        let header = |form| [&b"HYLL"[..], &[form], &[0; 10], &[0x80]].concat();
        if !self.is_dense && self.registers.iter().fold(0, |most, &rank| rank.max(most)) <= MOST_SPARSE_RANK {
            let mut encoded = header(SPARSE);
            for run in self.registers.chunk_by(u8::eq) {
                match (run[0], run.len() - 1) {
                    (0, less_one @ ..64) => encoded.push(less_one as u8),
                    (0, less_one) => encoded.extend((0x4000 | less_one as u16).to_be_bytes()),
                    (rank, _) => encoded
                        .extend(run.chunks(4).map(|few| 0x80 | (rank - 1) << 2 | (few.len() - 1) as u8)),
                }
            }
            if encoded.len() <= MOST_SPARSE_BYTES {
                return encoded.into();
            }
        }
        let mut encoded = header(DENSE);
        encoded.reserve_exact(DENSE_BYTES - HEADER_BYTES);
        for four in self.registers.as_chunks::<4>().0 {
            let bits = four.iter().rev().fold(0, |bits, &rank| bits << 6 | u32::from(rank));
            encoded.extend_from_slice(&bits.to_le_bytes()[..3]);
        }
        encoded.into()
    }

    fn estimate(&self) -> i64 {
        let mut counts = [0u32; 64];
        self.registers.iter().for_each(|&rank| counts[usize::from(rank)] += 1);
        let (all, counts) = (REGISTERS as f64, counts.map(f64::from));
        let saturated = all * tau((all - counts[RANK_BITS + 1]) / all);
        let sum = counts[1..=RANK_BITS].iter().rev().fold(saturated, |sum, count| (sum + count) / 2.0);
        (std::f64::consts::LOG2_E / 2.0 * all * all / (sum + all * sigma(counts[0] / all))).round() as i64
    }

    fn store(&self, keys: &mut Scope<'_>) -> Outcome {
        let value = self.encode();
        check_size(keys, value.len())?;
        let deadline_ms = keys.get(0).and_then(|entry| entry.deadline_ms);
        keys.put(0, STRING, deadline_ms, value);
        keys.tell(0, Event::string("pfadd"));
        Ok(())
    }
}

/// `x + Σ x^(2^k) 2^(k-1)`, which corrects for empty registers.
fn sigma(x: f64) -> f64 {
    let terms = (0..64).scan(x, |power, k| {
        *power *= *power;
        Some(*power * 2f64.powi(k))
    });
    if x == 1.0 { f64::INFINITY } else { terms.fold(x, |sum, term| sum + term) }
}

/// `(1 - x - Σ (1 - x^(2^-k))² 2^-k) / 3`, which corrects for saturated ones.
fn tau(x: f64) -> f64 {
    let terms = (1..64).scan(x, |root, k| {
        *root = root.sqrt();
        Some((1.0 - *root).powi(2) / 2f64.powi(k))
    });
    if x == 0.0 { 0.0 } else { terms.fold(1.0 - x, |sum, term| sum - term) / 3.0 }
}

pub(crate) fn pfadd(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    let (mut sketch, mut is_changed) = (Sketch::of(keys, 1)?, keys.get(0).is_none());
    for element in request.arguments_from(2) {
        keys.work(size_of::<u64>() + element.len())?;
        is_changed |= sketch.add(element);
    }
    reply.count(is_changed.into());
    if is_changed { sketch.store(keys) } else { Ok(()) }
}

/// It does not cache its answer, which would make it a write.
pub(crate) fn pfcount(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.integer(Sketch::of(keys, request.argument_count() - 1)?.estimate());
    Ok(())
}

pub(crate) fn pfmerge(request: &Request, keys: &mut Scope<'_>, reply: &mut Reply<'_>) -> Outcome {
    reply.ok();
    Sketch::of(keys, request.argument_count() - 1)?.store(keys)
}
