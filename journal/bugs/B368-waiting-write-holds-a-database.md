# B368: a write that waited for its reads held other clients' writes

- **Found by** independent testing of the work after 65813d0e.
- **Cause.** It marked its whole slot.
- **Fix.** The same as for [B350](B350-detained-write-stalls-slot.md), whose test shows it.
