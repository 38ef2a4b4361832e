# New networks began on version 1

- **Found by** a model developer. Every new network and the demo lacked the fixes of version 3, and nothing said so.
- **Cause.** A genesis had no version.
- **Fix.** It has one, which is left out if it is 1, so old ids stay. `begin` writes `protocol = 3`. `coalition show` and `doctor` warn on an older network.
- **Options.** A first charter signed at the founding needs no new format, but a meeting has no root keys to sign it. A charter file with no `protocol` stays on 1, or a ceremony that spans an upgrade would change its id.
- **Test.** `a_new_network_has_the_newest_version_and_an_older_one_is_told_to_switch`.
- **Cost.** 0.5.0 calls such a genesis damaged. Deltas get lean only after the first amendment. The lab still founds on version 1.
