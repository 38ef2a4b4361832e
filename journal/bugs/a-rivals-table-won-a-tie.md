# Another desk's table answered in place of one with a waiting reply

- **Found by** a model reading the code.
- **How it showed.** In a test, two desks with the same count of take-overs built tables in one round. The reply was called waiting, and no phone got it until its desk was next open in another period.
- **Cause.** Serials go by each desk's round, and a tie by a random number, so the other's may win. A desk that can open the other's letters merges them and builds again. One that can't only noted the serial.
- **Fix.** A table counts as stored only while no edition that the desk has found outranks it.
- **Test.** `a_desk_is_not_done_while_a_rivals_table_answers_in_place_of_its_own`.
- **Cost.** One more table after such a tie.
- **What failed.** Our first fix still counted the beaten table while the next was on its way.
