# `scripts/audit-power.sh` could not start its memory nodes

- **Found by** running it among the last checks. CI cannot, since it needs root.
- **Showed as** every memory node refusing its directory, so that `init` failed.
- **Cause.** Its disks are loop devices over tmpfs, on purpose. Since [K9](K09-another-pool-and-false-disks.md)'s fix, a node follows loop devices down and refuses that. No fix made since had been through this audit.
- **Fix.** The script passes `--allow-volatile`, which changes only that refusal. Its faults, timing and checks are as they were.
