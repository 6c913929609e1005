# B188: a shared read passed a script of its own connection

## The problem

A connection pipelined `GET k`, a script that wrote `k` without declaring it, and `GET k`. Once `k` was hot, and the requests were forwarded, the second `GET` joined the first one's
question and missed the write: 11,143 times of 12,250. It needed no fault. A request closed only the questions about the keys that it named, which was right until scripts could use others.

## The options

| Option | Verdict |
|---|---|
| A script closes every question of its session and slot | Keeps a second rule, which the next command with unnamed keys would have to remember |
| A read joins only if the question is its connection's last request for the slot | Chosen. It looks at no keys |

So a pipeline that takes turns between two keys of one slot no longer shares. Reads of different connections are not affected, since those share only while nothing else is under way.

`serving::hot_keys::a_shared_read_does_not_pass_a_script_that_has_not_declared_its_key` guards it, and failed before the change.
