# A dead replica was called "still running", since its successor had been started early

- **Found by** a model tester of the operator's tools.
- **How it showed.** Two replicas were dead. The new server of one was started before its petition was submitted, and `submit --lost` refused.
- **Cause.** The new server has the same key. After four rounds without a call it dialled the witnesses, who then said that they heard that key.
- **What failed.** At first we only added advice to the refusal.
- **Fix.** A disk that has never been at the listed address dials nobody until it is called there, or the address is its machine's own.
- **Test.** `a_dead_replica_is_taken_for_lost_though_its_successor_was_started_early` fails without the fix. The tester's case passes.
- **Cost.** `--lost` is believed of a running replica that nobody has ever been able to call. A successor that starts with a copy of the old data folder is still heard, so the advice stays.
