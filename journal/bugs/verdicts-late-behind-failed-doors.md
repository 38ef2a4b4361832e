# Verdicts were late when a phone's doors had failed

- **Found by** the simulator, in seeds 141, 9503698, 9802829, 9911181 and 9912637.
- **How it showed.** A sound entry had the verdict within six rounds, and phones had it after 10 to 19.
- **Cause.** A phone outside the sample asked the witnesses only from the tenth round to the twentieth, while any call of its was open. One that heard that its batch was back then waited two rounds more.
- **Fix.** Every such phone asks by the ninth round, and waits a round and a quarter for an answer. Half a round was too little for an answer that a witness overtakes.
- **Test.** Those seeds, kept as scenarios.
- **Cost.** A stalled batch's phones reach the witnesses within three quarters of a round, and not over ten. Those that get `Busy` ask again a round later.
- **Left.** That was not enough when [the witnesses failed too](verdicts-late-behind-failed-witnesses.md).

**A second question.** A phone asked the entry once, at *r* + 9½, which is before the sixth step's limit. With its door gone and every witness cut off, seed 16002778 once had such a verdict after 13 rounds. We could not replay that deal, and take this for the cause. The phone now asks again 1¼ rounds later.
