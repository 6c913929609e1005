# `import` exited 0 without a slot that left a source node and came back

- **Found by** resharding a real Valkey cluster during an import, from a lead in the code.
- **Cause.** The source's slot map was compared only at the start and the end.
- **Fix.** A source node's counts of `MIGRATE` and of atomic slot migrations must not change.
- **Test.** `data::valkey::an_import_fails_if_a_slot_leaves_and_returns_meanwhile`, which fails on 0.3.0.
