# On separate machines, with all their cores

## The questions

On one machine a packet costs a few microseconds, and on rented ones far more. So two questions need separate machines, and their answers decide what is still to be redesigned.

1. Do fewer packets close the gap of three times to Valkey, when both stores use all cores of the same machines? If not, what is the limit: packets, bytes or the nodes' own work?
2. Does [holding frames](holding-frames.md) pay there? On one machine it only costs latency.

The smallest cluster that answers them has eight servers, since a pool needs three hosts and should be the smaller part, and enough load machines not to be the limit.
