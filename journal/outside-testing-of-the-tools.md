# The operator's tools, at 5350ca24

Run a script as `PYTHONPATH=tests/known-bugs python3 SCRIPT BINARY [--control]`. Every control passed.
B1047 needs `OLD_BINARY`. The scripts of B1042 and B1043 use a real Redis 6 if `REDIS_6` names one, and otherwise stand in for it.

| Bug | Kind | What | Script |
|---|---|---|---|
| B1040 | Lost data | Two exports that overlap leave Valkey with part of a list, and both exit 0 | `overlapping_exports_cut_a_list`, also `--together` |
| B1041 | Leak | An interrupted export leaves part of a collection in Valkey for good | `stopped_export_leaves_a_copy` |
| B1042 | Wrong answer | An import from Redis 6 extends deadlines by seconds | `import_from_redis_6_extends_deadlines` |
| B1043 | Refusal | A stream from Redis 6 with a trimmed pending entry stops every export | `export_refuses_a_trimmed_stream` |
| B1044 | Lost data | An import evicts a key at its source, and exits 0 (I10) | `import_misses_its_first_eviction` |
| B1045 | Refusal | An interrupted `repair --lost HOST` cannot be run again | `repair_by_host_cannot_run_again` |
| B1046 | Small | A refused `repair --after … --drain` leaves its order | `refused_repair_leaves_an_order` |
| B1047 | Wrong answer | After going back to 0.4.0, `DBSIZE` counts another database | `going_back_miscounts_database_0` |
| B1048 | Wrong answer | Lowering `--keep` makes a delayed standby take writes early | `lower_keep_hurries_a_delayed_standby` |
| B1049 | Lost delete | A rewind undoes a client's `DEL` that found nothing | `rewind_undoes_a_delete` |
| B1050 | Small | `rewind --dry-run` does not check rights | `dry_run_passes_without_rights` |
| B1051 | Refusal | No backup starts if `DBSIZE` takes over 6 s | `large_database_bars_backups` |

## What held

The faults were kills, pauses, leaves, stalls and restarts. No link was cut, except in the project's own load.

| Tried | Counts |
|---|---|
| Random commands of every type in three databases, through `import --follow`, `export --follow`, `backup` and `restore`, compared key by key. Valkey 9.1, and Redis 7.0, 7.2, 7.4 and 8.8. Two runs had faults. | 7 runs, 235,000 commands, about 1,050 keys each. No key differed after an exit 0. Two exports stopped, as B1043 says. An eighth run, with Redis 6.2, ended when that server died. |
| Backups and exports under scripts that change five keys at once, with large collections, beside faults, wipes, repairs, additions and drains. Each slot must be one state, and no older than what was acknowledged. | 2 runs, 25 backups, 15 exports, 29,000 scripts, 28 steps. None was torn or old. |
| I9: the load `restores`, with `app=write` | 19 runs, and no key came back |
| Whether a source reports each change, with Valkey 9.1 and Redis 7.0 to 8.8 | About 20,000 commands. Besides consumer groups, only changes of a dump with no write, which looked like encoding or order, went unreported. |
| Keys, members and values around each limit; odd names; a fading hash; 20,000 pending entries | 58 keys exact through all four tools, and 33 named as left out |
| A flush, `SWAPDB`, `MOVE` and `COPY` under `import --follow`, with Redis 6.2 and 8.8; a user without `FUNCTION`, with four servers | Right each time |
| An archiver through going back to 0.4.0 and up again | 4 rewinds exact, and 3 refused as in a gap |
| `accept-loss` of two members, killed between them and run again; `add-memory` at a wiped member's address; the standing order through a drain of the first three nodes | 1 run each, all ending in a sound pool |
| Passwords in the errors for 22 bad ACL files | One is printed, in lower case, if no space precedes it: `+get>PASSWORD` |

## Leads

- I9 is still not traced. By the code, an import without flags loads a key again if `SCAN` repeats it, which would undo an application's delete.
- B1051 on a link with no cap. With 8 million keys in one database, and writes, a backup had not ended after 120 s.
- An import of an entry that Redis 8.8's `XNACK` has released leaves a pending entry of a consumer that does not exist. `XAUTOCLAIM` and `XACK` then worked. Nothing else was tried.
- By the code, `repair --drain HOST` that is interrupted goes on only for the members that it had reached.
- By the code, a secret in base64 that has a `/` and no `+` or `=` is printed if it is given in place of its file's name.
- A damaged side log was only read about. A restart of its node seems to replace it.
- Not run: `move-memory`, `migrate`, TLS, clusters of Valkey or Redis, the tool for variants of files, and the other leads of the archive and the standby.
