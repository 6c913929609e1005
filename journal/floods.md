
## Still open

`overload::overload_leaves_memory_bounded_…` failed once at bb2e2e1 (seed 15465369723345305422), beside a second audit and 32 simulator
processes. The overloaded node's beats stopped for about 0.7 s, and its five partitions were taken over. No answer was wrong.
We do not know whether it was starved of a core, or spent that long in its own turns. The test is unchanged.
