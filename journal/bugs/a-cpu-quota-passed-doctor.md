# A CPU quota passed `doctor`

**How it showed.** A relay that got half a millisecond in each 100 ms was hindered for over 95% of the time. `doctor`
called its process `ok`, and no alert fired.

**Cause.** Both read only stalls of a quarter of a round or more. A quota's are under 0.1 s.

**Fix.** Both also read the hindered time, which every role now serves. `doctor` warns at four rounds of it in 75.

**Not mended.** Docker kills a container 10 s after SIGTERM. A drain takes effect two rounds on, and then waits for that
round to pass, so with rounds of 4 s it can't be sure to end in time. A shorter one needs a change in how a hop takes back
its grants. The volunteer's guide says how to lengthen Docker's wait.
