# How a memory node commits, and why most bytes reach the disk once

## The problem

Half of all `GET`s on a multiplexed connection wait behind a `SET`, so a commit's latency is the store's. The disk commits in 0.2 ms,
but commits were spaced 1 ms apart and carried the cleaner's bursts whole. And every byte went to a 64 MiB journal and at once again
to the image: 3.8 bytes for each byte put, for each copy. At 800,000 puts a second with two copies that is 6.4 GB/s, on a disk
that takes 4.
