# `scripts/audit-power.sh` never tested placing

- **Found by** reading a directory's version after a run that had passed. It was still 2, which rises at the first placement.
- **Cause.** A node places writes (D1, D2) only once write-back has fallen behind, and the audit's clients write too little for that.
- **Fix.** A checked load of 100 KB values runs beside them, and with two copies the script fails unless every node has placed a write. Without that load it fails.
- **It found no fault in the product.** With two copies, 12 faults passed, and so did 36. With `nobarrier` the audit had 39 violations, as it must.
- **Left.** With one copy the first node still placed nothing, nor with three times the requests in flight, nor with twice the keys. We did not find why. A memory node does not know the number of copies.
