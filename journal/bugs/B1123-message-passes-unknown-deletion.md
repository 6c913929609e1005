# B1123: a message passes a `DEL` of several slots that got `UNKNOWN`

- **Status.** Fixed. 0.5.0 has it too. It is what the fix of B921 left.
- **Found by** an attempt to break the fixes.
- **Shows as** a subscriber hearing "deleted" while both keys are still there, and stay. A gateway was cut off from one node for 3.3 s, with a pipeline of `DEL a b` and `PUBLISH`.
  The `DEL` got "`UNKNOWN` … will not be later", and the `PUBLISH` got 1. If the keys share a slot, the `PUBLISH` gets `TRYAGAIN`.
- **Promise.** docs/messaging.md: "A `PUBLISH` gets `TRYAGAIN` behind a write that got `TRYAGAIN` or `UNKNOWN`", so that subscribers can read those writes.
- **Cause.** `answer` in front/src/routing/doubts.rs calls `note_doubt` only for `Origin::Client`. The parts of a command over several slots are `Origin::Task`, so only `open_writes` covers them, and it is not raised once the write has ended.
  A `FLUSHALL` that ends with "`ERR` the flush stopped part-way" lets a message pass too.
- **Script.** `message_passes_unknown_deletion.py`, which needs `ss`.
- **Fix.** Such a command runs alone, so the message had not been read yet. A doubt now covers all the bytes that its client had sent, taken or not.
- **Left.** A flush that stops part-way with `ERR` has a known outcome, and bars nothing, like any other error.
- **Test.** The script.
