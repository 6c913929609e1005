# Commands: a parser of our own, and Valkey as the specification

## The problem

At 2 million requests a second on 16 cores, a request may cost 8 µs in all, most of it in sockets. Parsing and
dispatch should be invisible in that. And applications depend on more than the documented behaviour: they match
on error texts, and on which of two errors comes first.

## The parser

The libraries build a vector of frames for each request. Ours keeps the request as one slice of the read buffer
with offsets beside it, six of them inline, and resumes where it stopped. Against `resp-rs` 0.3 on a busy AMD
EPYC (a throwaway program; three runs of the first row, one of the second):

| | ours | `resp-rs` |
|---|---|---|
| `SET` of 32 bytes, pipelined 16 deep | 73 to 89 ns | 156 to 198 ns |
| 60,000 arguments arriving 1,460 bytes at a time | 3.4 ms | 891 ms |

The second row decided it: one slow client could have held a worker for longer than a lease. `resp-rs` stayed,
as the oracle of the parser's random tests.

From bytes to reply, with no store, `cargo bench -p tenure-commands` gave at best 96 ns for a `GET` and 107 ns for
a `SET` of 1 KB, the copy of the value included, and up to 150 ns when the machine was busier. The aim was tens of
nanoseconds. I guessed that reading each length line twice (find the newline, then parse) was the cost, and wrote a
one-pass version: at best 104 and 118 ns, so it was dropped. In the profile, the hottest instructions are loads
just after the request was moved from one struct to another.

A request over the size limit first looked like a reason to close the connection. But the client is then still
writing, and may get a reset instead of the error. So the error is sent as soon as the length is read, and the rest of
the request is dropped as it arrives.

## Decimal sums

`INCRBYFLOAT` stores its result as text, so the digits matter. Over 10,000 sums of two amounts between 0.00 and
100.00, the text differed from Valkey's in 3,130 with `f64` and in 1,253 with exact decimals (both computed in
Python). Valkey uses x86's 80-bit floats, so we do too, in software (`rustc_apfloat`). The random tests have found
no difference.

## Hashes

This now holds only for small hashes: see [hashes](hashes.md).

A hash is one value. The store then needs no notion of fields, and a hash is cached, moved, expired and backed up
as a string is. The price is that each change writes the whole hash, which suits a trip's dozen fields and not a
hash of thousands. A record for each field was not built: it would make `HGETALL` many reads and `DEL` many
tombstones. Fields keep their order of insertion, as in Valkey's small hashes. A command sorts the names that it was
given and passes over the hash once, so naming many fields of a large hash is not quadratic.

## What the comparison found

The commands were written from memory of Redis, and then run against Valkey 9.1 on seeded random sequences.

- `HSCAN` of an absent key does not look at its options. Changed to match.
- `GETEX` checks its deadline before the key's type. Changed to match.
- `**` does not match an empty name, though `*` does. This took 1.5 million commands to show. It looks like an
  accident of Valkey's matcher, so ours keeps the obvious meaning and the manual says so.

## Commands that inspect a node

Medians in ms through redis-py on loopback, in one run of a release build with one thread, beside Valkey 9.1 with `appendfsync always`. The machine's load
average was 55 on 32 cores, so only large differences count.

| | Tenure | Valkey |
|---|---|---|
| `GET` of 100 bytes: of its own key; forwarded from the any-key port | 0.09; 0.11 | 0.06 |
| `GET` of 1 MiB, likewise | 6.7; 7.2 | 5.6 |
| `SLOWLOG GET`: 10 entries; 128 | 0.2; 4.1 | 0.5; 6.4 |
| `CLIENT LIST`: a few clients; 10,000 | 0.08; 19 | 0.06; 62 |
| `CLIENT KILL`: one of 10,000; all | 3.7; 220 | 1.0; 265 |
| `/metrics`: a few clients; 10,000 | 0.6; 0.9 | |

Killing all held the worker for one turn, in which another client waited 192 to 267 ms: long enough for a takeover. They are now closed 256 at a time, and in
three runs it waited 9 to 24 ms.
