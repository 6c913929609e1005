# B403: a full pool refuses `GETDEL` of 4 MB through a gateway

- **Found by** an independent attempt to break B201's fix, which caused it.
- **Showed as** `OOM` or `TRYAGAIN`, in a small pool. 1 MB works.
- **Cause,** by reading. The reply does not fit in the reserve.
- **Open.** No fix has been tried.
