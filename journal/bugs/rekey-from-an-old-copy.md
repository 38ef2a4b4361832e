# A `rekey` from an old copy of `keys` lost the seat's share

**Found by** a model tester of the coalition's tools.

**How it showed.** `submit` refused the petition, and said to make a new one. That one took effect, at the addresses that the copy remembered, and the seat had no share of the seed's key.

**Cause.** `rekey` went only by its folder. The share had been sealed to an authority key that was made at random after the copy.

**Fix.** The refusal names the cause, and asks for an exported genesis in the folder. `rekey` goes on from the seat that this lists. Authority keys are now derived from the root key, their number and a random salt of 16 bits, so it finds the listed key again by trying each salt.

**Options.** With no salt, the copy would make the very keys that are in force. `submit` would say that they had taken effect, and a thief of those would keep the seat. The salt leaves that one chance in 65,536.

**Cost.** The search takes a few seconds at most. A key that an earlier release made can't be found, nor one from between the copy and the listed keys. If the share is sealed to such a key, the seat still votes, and its status asks for `--renew-seed-key`.

**Test.** `an_old_copy_of_a_seats_keys_rekeys_it_where_it_is_and_with_its_share`.
