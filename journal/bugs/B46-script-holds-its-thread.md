# B46 and K17: a script held its thread for seconds

- **Found by** reading the sandbox for work that no pause counts, and then timing another client on a real node.
- **Showed as** waits of 10 to 12 s for strings that grew between two pauses, and of 1 to 2 s for `table.insert` at a negative position, `string.format` and a long class.
  Comparing strings of 10 MB had the node's keys taken over.
- **Cause.** The distance to the next pause came from the heap's size at the last one, and assumed that no step does more than pass over the heap once, quickly.

## What else was of that kind

| Step | Why it is long | Now |
|---|---|---|
| Any that grows the heap | The count was stale | The allocator counts work, and pauses |
| `<` on strings | One `strcoll` for each zero byte | Our own `strcoll`, which pauses |
| `table.insert`, `table.remove` | They visit empty positions, and each visit can rebuild the table | The distance is counted first, and each rebuild pauses |
| `format`, `char`, `max`, `min` | Thousands of arguments can be one long string, read as a number each time | Counted first, and refused over 72 MiB |
| A class in a pattern | 64 bytes were tested before counting | Fewer, by the class's length |
| `cjson.encode` or a reply of emptied tables | One unit of effort passes over a whole table | Fewer units between pauses in a large heap |
| An error from `__index` in `gsub` | The binding made text of it | It is a callback like the others |
| Growing a table | Lua's hash has no seed: 32,769 keys that collide only at the new size take quadratic time in one step | On another thread |
| Anything on a block of 5 MiB, or with 200,000 objects | Linear, but up to tenths of a second | On another thread |
| Pipelined scripts | Eight were compiled, and eight begun, between two looks at the clock | One long step ends the turn's slice, and sends the next scripts the paced way |
| Copying a long reply | One step | 1 MiB at a time |

## Options

- **Every script on another thread** hides all of these, but each `redis.call` then crosses twice, and the simulator cannot run it. So a script's stack moves only for the steps above.
  The worker waits 1 ms at a time, and that counts towards the budget. The threads never end, because C code may keep the address of a thread's `ctype` table.
- **Patching Lua** would seed the hash, but means keeping a copy of it.
- With threads that only slept, 5,000 commands beside a string of 6 MB took 515 ms against 22. Spinning for 50 µs first made it 96.

## Costs

Medians of seven in ms, in development builds, at a load average of 55 on 32 cores.

| | Before | After |
|---|---|---|
| 10 million loops; 100,000 `table.insert`s | 57; 28 | 63; 30 |
| 100,000 `format`s and `max`es; 10,000 `HINCRBY`s | 61; 32 | 70; 36 |
| 20,000 rows through `cjson` both ways | 148 | 222 |
| 5,000 `HINCRBY`s beside a string of 6 MB | 22 | 96 |

## What is left

- Of some 50 scripts that each repeat one costly step, the worst made another client wait 82 ms: sums of a string of 100,000 digits. Compiling is still one step, of 30 ms for 4,090 `or`s.
- A step on another thread cannot be stopped. Keys made to collide can keep it busy, with its heap, long after the script was refused. With all four of a worker's threads so taken,
  other scripts that need one run out of time (`tests/known-bugs/run BINARY B46`). Nothing else waits.

**Tests.** In `serving::scripts`: `no_step_of_a_script_holds_its_thread`, `pipelined_scripts_whose_first_steps_are_long_do_not_share_a_turn` and `a_script_that_changes_threads_keeps_its_state`.
