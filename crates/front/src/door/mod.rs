//! How many requests a front takes on while its work is going to waste. `serving::admitting` keeps the rest waiting.
//!
//! A long queue alone shows nothing: deep pipelines, slow disks and distant pools all make one, and a limit would only
//! slow them. So the door stands wide open until answers come too late for their clients (journal/door.md).

#[cfg(test)]
mod tests;

use std::time::Duration;

use tenure_host::{Instant, hooks};

/// M18: a narrowed door admits what is answered in this long, beyond twice the time that a request usually takes.
const QUEUE: Duration = Duration::from_millis(10);
/// And this many more, so that it can widen from nothing.
const LEAST_REQUESTS: usize = 16;
/// M19: a request that has outlasted this many spans waits for something other than its turn, and takes no room.
const SPANS: usize = 5;
const REVIEW: Duration = Duration::from_millis(100);
/// One client that leaves, or closes only its sending half, shows no overload.
const FEWEST_LEAVERS: usize = 3;
/// A span doubles in about two seconds, in case it is too short for the pool.
const WIDENING: u32 = 32;
/// S251: replies leave in order, so a wasted answer has kept others from its client too. While more than one in this
/// many is wasted, a span widens only if it seems to starve the pool.
const HARMLESS_WASTE: usize = 32;
/// The door opens when its span is this long, or when nobody has needed it for this long.
const LONGEST: Duration = Duration::from_secs(1);
/// M19: the door stays open for at most this long after it has been narrowed in vain.
const LONGEST_REST: Duration = Duration::from_secs(16);
/// It was not in vain if this many reviews found requests prompt.
const PROOF: u32 = 5;

#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Outcome {
    Served,
    /// Its client had hung up.
    Wasted,
    Refused,
}

#[derive(Default)]
pub struct Door {
    narrowed: Option<Narrowed>,
    /// What a request takes while none is wasted. It follows slowly, so that a burst hardly moves it.
    usual: Duration,
    tally: Tally,
    next_review: Instant,
    /// Clients whose answers were wasted, since a review last found little waste.
    leavers: usize,
    rests_until: Instant,
    next_rest: Duration,
}

/// Since the last review.
#[derive(Default)]
struct Tally {
    taken: usize,
    answered: usize,
    wasted: usize,
    overdue: usize,
    nanoseconds: u64,
}

struct Narrowed {
    span: Duration,
    /// The present one first.
    spans: [Span; SPANS],
    needed_at: Instant,
    /// The last review found that it did not shorten waits.
    was_in_vain: bool,
    prompt_reviews: u32,
    /// Between two reviews.
    most_answered: usize,
    most_served: usize,
    /// In the review that narrowed it.
    served_while_open: usize,
}

#[derive(Clone, Copy, Default)]
struct Span {
    began: Instant,
    /// Of those that were taken in it.
    unanswered: usize,
    /// Whenever they were taken.
    answered: usize,
}

impl Door {
    #[inline]
    pub fn is_narrowed(&self) -> bool {
        self.narrowed.is_some()
    }

    /// How many more may be taken on.
    pub fn room(&mut self, now: Instant) -> usize {
        self.advance(now);
        let Some(Narrowed { spans, .. }) = &self.narrowed else { return usize::MAX };
        let earlier = spans[1..].iter().map(|span| span.answered).sum::<usize>() / (SPANS - 1);
        let unanswered = spans.iter().map(|span| span.unanswered).sum();
        (LEAST_REQUESTS + earlier.max(spans[0].answered)).saturating_sub(unanswered)
    }

    /// When there may be more room, though no answer has come.
    pub fn next_change(&self) -> Instant {
        self.narrowed.as_ref().map_or(self.next_review, |it| it.spans[0].began + it.span)
    }

    /// A client has had to wait, or has left requests behind.
    pub fn note_needed(&mut self, now: Instant) {
        self.narrowed.iter_mut().for_each(|it| it.needed_at = now);
    }

    #[inline]
    pub fn note_taken(&mut self, count: usize) {
        if let Some(narrowed) = &mut self.narrowed {
            narrowed.spans[0].unanswered += count;
            self.tally.taken += count;
        }
    }

    /// Once for each client, at the first answer that is wasted.
    pub fn note_leaver(&mut self) {
        self.leavers += 1;
    }

    #[inline]
    pub fn note_answer(&mut self, began: Instant, now: Instant, outcome: Outcome) {
        self.advance(now);
        if let Some(Narrowed { spans, .. }) = &mut self.narrowed {
            spans[0].answered += usize::from(outcome != Outcome::Refused);
            if let Some(span) = spans.iter_mut().find(|span| span.began <= began) {
                span.unanswered = span.unanswered.saturating_sub(1);
            }
        }
        if outcome != Outcome::Refused {
            self.tally.answered += 1;
            self.tally.wasted += usize::from(outcome == Outcome::Wasted);
            self.tally.nanoseconds += now.0.saturating_sub(began.0);
        }
    }

    #[inline]
    fn advance(&mut self, now: Instant) {
        if let Some(Narrowed { span, spans, .. }) = &mut self.narrowed
            && now >= spans[0].began + *span
        {
            spans.rotate_right(1);
            self.tally.overdue += spans[0].unanswered;
            spans[0] = Span { began: now, ..Span::default() };
        }
        if now >= self.next_review {
            self.review(now);
        }
    }

    #[cold]
    fn review(&mut self, now: Instant) {
        let Tally { taken, answered, wasted, overdue, nanoseconds } = std::mem::take(&mut self.tally);
        let mean = Duration::from_nanos(nanoseconds / answered.max(1) as u64);
        let (served, is_wasteful) = (answered - wasted, wasted > answered / 4);
        self.next_review = now + REVIEW;
        if !is_wasteful && answered > 0 {
            self.leavers = 0;
            let step = self.usual / 16 + QUEUE / 100;
            let most = if self.is_narrowed() { self.usual } else { self.usual + step };
            self.usual = mean.clamp(self.usual.saturating_sub(step), most);
        }
        let shortest = QUEUE + 2 * self.usual;
        let Some(narrowed) = &mut self.narrowed else {
            if is_wasteful && self.leavers >= FEWEST_LEAVERS && shortest < LONGEST && now >= self.rests_until
            {
                hooks::probe("front: the door was narrowed");
                let spans = [Span { began: now, ..Span::default() }; SPANS];
                let (was_in_vain, prompt_reviews, most_answered, most_served) = Default::default();
                self.narrowed = Some(Narrowed {
                    span: shortest,
                    spans,
                    needed_at: now,
                    was_in_vain,
                    prompt_reviews,
                    most_answered,
                    most_served,
                    served_while_open: served,
                });
            }
            return;
        };
        if is_wasteful {
            narrowed.span = shortest;
        } else if wasted <= answered / HARMLESS_WASTE || served < narrowed.most_served / 2 {
            narrowed.span += narrowed.span / WIDENING;
        }
        narrowed.most_served = narrowed.most_served.max(served);
        narrowed.most_answered = narrowed.most_answered.max(answered);
        // A queue drains at a steady rate. Answers that dwindle only follow what the door admits.
        let is_draining = answered > taken + taken / 8 && answered > narrowed.most_answered / 2;
        let is_prompt = overdue <= taken / 8;
        // S251: an uneven pool keeps some requests waiting however short the queue is.
        let does_good = served > (2 * narrowed.served_while_open).max(narrowed.most_served / 4);
        let is_in_vain = !is_prompt && !is_draining && !does_good;
        narrowed.prompt_reviews += u32::from((is_prompt || does_good) && !is_draining);
        if narrowed.prompt_reviews >= PROOF {
            self.next_rest = Duration::ZERO;
        }
        if std::mem::replace(&mut narrowed.was_in_vain, is_in_vain) && is_in_vain {
            // M19: requests are slow even with no queue. One such spell may be a short stall, so it earns no rest.
            self.rests_until = now + self.next_rest;
            self.next_rest = (4 * self.next_rest).clamp(LONGEST, LONGEST_REST);
        } else if narrowed.span < LONGEST && now < narrowed.needed_at + LONGEST {
            return;
        }
        (self.narrowed, self.leavers) = (None, 0);
    }
}
