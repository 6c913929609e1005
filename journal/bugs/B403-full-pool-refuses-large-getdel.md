# B403: a full pool refuses `GETDEL` of 4 MB through a gateway

- **Found by** an independent attempt to break B201's fix, which caused it.
- **Showed as** `OOM` or `TRYAGAIN`, in a small pool. 1 MB works.
- **Cause,** by reading. The reply does not fit in the reserve.
- **Open.** No fix has been tried. The reply must be saved before the value is freed (S54), and by the formula a node of 64 MiB lends about 1.2 MB.
  Reserving 4 MB would take a further 5% of it. A receipt that pointed to the old records would need a new format.
- **Test.** `full_pool_refuses_large_getdel`, which is expected to fail.
