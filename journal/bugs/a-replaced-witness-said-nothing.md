# A witness whose key had been replaced said nothing

- **Found by** a model tester of the operators' tools, who swapped a seat's authority after a `rekey` and forgot its witness.
- **How it showed.** `coalition show` said that the seat's witness answered, and that witness's `status` named no problem. The seat couldn't report, so the coalition had spent its spare unawares.
- **Cause.** A replaced witness goes on following the directories, and those were all that `show` looked at. Nothing checked that its own key was seated.
- **Fix.** Its status has a problem for that. `show` asks each witness for the running servers, among which it has always named itself, and says if the seat's key is missing.
- **Test.** `a_witness_that_runs_on_with_a_replaced_key_…`. The tester's case passes.
- **Cost.** `show` makes one more request of each witness. A new seat's witness shows the problem until its change is in, as its authority does.
- **Left.** `doctor` still only warns that no directory lists it.
