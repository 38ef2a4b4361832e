# Looks hid among half as many, years after a take-over

- **Found by** a model that read the limits for ones that could be fixed.
- **How it showed.** If a newsroom had ever changed desks, each new conversation fixed the last bit of its tags for 35 to 40 days.
- **Cause.** A card counted take-overs, and didn't date them.
- **Fix.** Its [annex](a-copy-sent-its-offline-tip-again.md) gives the era from which no former table is left.
- **Cost.** 32 bytes a card. The Python client doesn't read the annex yet.
- **Test.** `reads_name_a_table_only_while_a_former_desk_may_have_one`.
