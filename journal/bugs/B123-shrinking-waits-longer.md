Status: open. It is a regression, and no fix has been tried.

# B123: shrinking from 96 compute nodes to 24 makes requests wait over 5 s

- **Found by** running the evening's growth and shrink at full count on one idle machine: 200,000 requests a second, 2 million keys, and servers on 16 of 32 cores. The commands are in [the known bugs](../../tests/known-bugs/README.md#shown-by-other-commands).
- **Showed as** these longest waits, in three alternating runs:

  | | `8dd6fd5` | `88ad09c` |
  |---|---|---|
  | 96 to 24 | 3.6, 3.1, 3.6 s | 5.6, 7.9, 7.1 s |
  | 24 to 96, then 4 killed (K29) | 9.0, 9.6, 10.6 s | 9.4 s, 4.0 s, and 3 requests that failed |

  No other request failed.
- **Cause.** Not traced, nor narrowed to a commit. Suspects are the slower moves of B49's fix, and the connections that nodes now make to check each other (B51), on saturated cores.
