# The Python client's tenth read hung while the desk was locked

- **Found by** a model tester of the clients, in plain use.
- **How it showed.** A script polled with `read`. From the tenth on, each timed out and blamed the network.
- **Cause.** A miss counts only with a date that the table has, and each read spends one. A locked desk makes no new table.
- **Fix.** The file remembers the salts of tables that it has read whole, as the Rust phone does. An answer from one of those means that nothing is new.
- **Cost.** The conversation's file has one more field.
- **Test.** `test_reads_end_though_a_locked_desks_table_has_no_unspent_date`.
