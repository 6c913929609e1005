# `scripts/hosts` loaded the cluster that it measured

- **Found by** adding each role's bytes to the report. With 100 million short keys, the operator's host moved 100 to 210 MB/s, and a memory host 60 to 140. Both may count a tunnel's packets twice.
- **Cause.** It ran `tenure status` every second. Valkey's health is one short reply, so comparisons until then were tilted against Tenure, by an amount that we did not measure.
- **Fix.** It asks every 15 s. `status` itself still reads that much.
