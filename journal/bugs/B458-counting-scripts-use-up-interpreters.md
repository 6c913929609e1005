# B458: scripts that use the result of `PUBLISH` are slow, and use up the interpreters

- **Found by** an attempt to break B421's fix.
- **Showed as** `ERR a thread is at its limit of 1024 unfinished scripts`, for 559 to 840 of 4,000 clients at once. With the channel's node frozen, a script that publishes nothing got it too. One pipeline of 4,000 took 3.1 s, against 0.16 s if the result is dropped.
- **Cause.** A script keeps its interpreter while it waits for the count (S119). By reading, only four idle ones are kept, so most calls then build a new one.
- **Open.** No fix was tried. B421's stays, since these errors change nothing and that bug was a wrong answer. A script could wait for an interpreter, and a count on its own thread need not wait.
- **Test.** `counting_scripts_use_up_interpreters`, which is expected to fail.
