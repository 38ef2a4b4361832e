# A kill and a bad sector lost a phone's confirmed changes

- **Found by** the model that let a vault open despite [a bad sector in `recent`](a-passing-error-erased-a-phones-files.md).
- **How it showed.** A conversation was confirmed, the program was killed, and one sector of `recent` failed. The vault opened without the conversation, or any later change, and said nothing.
- **Cause.** For up to three minutes a change had one copy, and a page that can't be read looked like one that held nothing.
- **Fix.** Each page has a twin, half a MiB away, and a change is confirmed once both are synced. They are sealed under different nonces: equal twins would differ only between the two writes of a real change, and so prove use. An unlock writes again whatever has one copy left. If both twins fail, the status, the page and the commands say so.
- **Also weighed.** Only telling would keep the loss, and would miss a sector that rots without an error. A page of parity would halve the room but not the writes, and anyone could check it against a torn write.
- **Cost.** Half a MiB of disk, and 160 kB more for each minute on screen. Two twins that both rot without an error still pass for noise, as they must on a phone that looks unused.
- **Tests.** `a_confirmed_change_outlasts_a_kill_and_any_bad_sector_of_recent`, and the three after it.
