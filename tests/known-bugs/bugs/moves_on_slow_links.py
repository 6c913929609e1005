"""Memory nodes have links of 5 Mbit and 20 ms, which clients keep busy. Four compute processes join and five leave in 30 s.

Right: no request fails or waits over 5 s. --control has no join or leave.
"""

import runpy
import sys

events = ["events=none", "gap=25"] if "--control" in sys.argv else ["gap=6"]
if sys.argv[1:]:
    sys.argv[2:] = ["seed=3", "pool=--bandwidth=5Mbit,--delay=20ms", "ballast=50000", "threads=2", "strict=1", *events]
runpy.run_module("loads.slow_moves", run_name="__main__")
