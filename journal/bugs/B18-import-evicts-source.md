# B18: `import` made a full source evict keys, and exited 0 without them

- **Found by** importing from a Valkey at 99% of `maxmemory`.
- **Cause.** The buffers of the import's connections count against that limit, and nothing looked at `evicted_keys`.
- **Fix.** A source that evicts, and has under 1 MiB of room, is refused at once. Any eviction later ends the import within about 100 ms, and the error says to raise `maxmemory`.
- **Costs.** `--follow` fails too, though it would copy the eviction faithfully: it cannot tell the application's evictions from its own.
- **A wrong guess** was that a refused import evicts nothing. Asking how full a source is took about 100 KB of it, so one with no room at all still loses a few keys, and the import exits 1.
- **Test.** `data::valkey::an_import_neither_makes_its_source_evict_nor_overlooks_it`, which fails on 0.3.0.
