//! A script that has begun, and the thread on which it goes on.
//!
//! That is its worker's, unless its next step may be long. Then it runs [aside](crate::aside), and the worker waits
//! for it a moment at a time, as if it ran the script itself and could stop it anywhere.

use std::sync::mpsc::{Receiver, RecvTimeoutError, channel};
use std::time::{Duration, Instant};

use bytes::BytesMut;
use corosensei::stack::DefaultStack;
use corosensei::{Coroutine, CoroutineResult};
use tenure_resp::Protocol;

use crate::Eval;
use crate::aside::{Aside, ThreadClock, spin_for};
use crate::interpreter::Interpreter;
use crate::pause::{self, Need, Pause, Resume};

const WAIT: Duration = Duration::from_millis(1);
/// A script that runs aside reports to its worker once it has run for this long, or grown by this much.
const TRIP: Duration = Duration::from_millis(10);
const TRIP_BYTES: usize = 1 << 20;

pub(crate) enum Outcome {
    Paused(Pause),
    /// With the encoded reply.
    Returned(BytesMut),
}

pub(crate) struct Script {
    /// Absent while it is aside, and once it has returned.
    frames: Option<Frames>,
    trip: Option<Trip>,
}

struct Trip {
    /// With the thread's clock at the end.
    back: Receiver<(Frames, Outcome, Duration)>,
    clock: ThreadClock,
    charged_until: Duration,
}

impl Script {
    /// An error is the reply's text.
    pub fn start(eval: &Eval, seed: u64, protocol: Protocol) -> Result<Script, String> {
        let (source, call) = (eval.source_to_run()?, eval.call.clone());
        let (mut interpreter, stack) = Interpreter::take()?;
        let coroutine = Coroutine::with_stack(stack, move |yielder, _| {
            let (lua, heap) = (interpreter.lua.clone(), interpreter.heap.clone());
            let output =
                pause::enter(yielder, lua, heap, seed, || interpreter.evaluate(&source, &call, protocol));
            // A large one is freed here, and so aside if that takes long.
            (interpreter.is_worth_keeping().then_some(interpreter), output)
        });
        let frames = Frames { coroutine: Some(coroutine), left: None, held_bytes: 0, may_take_long: false };
        Ok(Script { frames: Some(frames), trip: None })
    }

    /// Takes `reply` when the script can go on. `None` if it has come to no pause yet.
    /// `charge` gets the time for which it has run aside, or waited for a thread there.
    pub fn resume(&mut self, reply: &mut BytesMut, charge: impl FnOnce(Duration)) -> Option<Outcome> {
        match &mut self.frames {
            Some(frames) if !frames.may_take_long => return Some(frames.resume(Some(std::mem::take(reply)))),
            Some(_) => {
                let Some(aside) = Aside::take() else {
                    std::thread::sleep(WAIT);
                    charge(WAIT);
                    return None;
                };
                let (mut frames, reply, (back, trip)) =
                    (self.frames.take()?, std::mem::take(reply), channel());
                let clock = aside.clock;
                self.trip = Some(Trip { back: trip, clock, charged_until: clock.read() });
                aside.run(move || {
                    let outcome = frames.make_trip(reply);
                    _ = back.send((frames, outcome, clock.read()));
                });
            }
            None => {}
        }
        let Trip { back, clock, charged_until } = self.trip.as_mut().expect("it is aside");
        // Once the trip is over, the thread may be working for another script.
        let so_far = clock.read();
        match spin_for(back).map_or_else(|| back.recv_timeout(WAIT), Ok) {
            Ok((frames, outcome, end)) => {
                charge(end.saturating_sub(*charged_until));
                (self.frames, self.trip) = (Some(frames), None);
                Some(outcome)
            }
            Err(RecvTimeoutError::Timeout) => {
                charge(so_far - std::mem::replace(charged_until, so_far));
                None
            }
            Err(RecvTimeoutError::Disconnected) => panic!("a script panicked"),
        }
    }
}

impl Drop for Script {
    /// One that is still aside is ended there, when it finds nobody to come back to.
    fn drop(&mut self) {
        let come_back = || Some(self.trip.take()?.back.try_recv().ok()?.0);
        let Some(mut frames) = self.frames.take().or_else(come_back) else { return };
        if let Some(aside) = frames.may_take_long.then(Aside::take).flatten() {
            return aside.run(|| drop(frames));
        }
        frames.end();
        if let Some((interpreter, stack)) = frames.left.take() {
            interpreter.put_back(stack);
        }
    }
}

/// A script's stack, with its interpreter.
struct Frames {
    /// Until it has returned.
    coroutine: Option<Coroutine<Resume, Pause, (Option<Interpreter>, BytesMut)>>,
    /// From then on, if they can be used again.
    left: Option<(Interpreter, DefaultStack)>,
    /// These two are as of its last pause.
    held_bytes: usize,
    may_take_long: bool,
}

// SAFETY: all that shares the interpreter or its heap is in here, so only one thread has them at a time. The
// frames find their context anew after each pause, and the threads that they have been on outlive them.
unsafe impl Send for Frames {}

impl Frames {
    fn resume(&mut self, reply: Resume) -> Outcome {
        match self.coroutine.as_mut().expect("it has not returned").resume(reply) {
            CoroutineResult::Yield(pause) => {
                (self.held_bytes, self.may_take_long) = (pause.held_bytes, pause.may_take_long);
                Outcome::Paused(pause)
            }
            CoroutineResult::Return((interpreter, output)) => {
                self.left = interpreter.zip(self.coroutine.take().map(Coroutine::into_stack));
                self.may_take_long = false;
                Outcome::Returned(output)
            }
        }
    }

    fn make_trip(&mut self, mut reply: BytesMut) -> Outcome {
        let (began, most_bytes) = (Instant::now(), self.held_bytes + TRIP_BYTES);
        loop {
            match self.resume(Some(std::mem::take(&mut reply))) {
                Outcome::Paused(Pause { need: Need::Time, may_take_long: true, held_bytes })
                    if held_bytes <= most_bytes && began.elapsed() < TRIP => {}
                outcome => return outcome,
            }
        }
    }

    fn end(&mut self) {
        if self.coroutine.as_ref().is_some_and(|coroutine| !coroutine.done()) {
            assert!(matches!(self.resume(None), Outcome::Returned(_)), "an ended script does not pause");
        }
    }
}

impl Drop for Frames {
    fn drop(&mut self) {
        self.end();
    }
}
