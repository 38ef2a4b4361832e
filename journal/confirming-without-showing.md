# Confirming a tip without showing that it was written

**The problem.** The vault was written only before each slot's packet, so that its writes showed no use. But the page confirmed a tip, a
draft or a deletion at once. For up to 48 s, closing the terminal lost the tip, or brought the deleted one back to be sent. A test that kills
the page as each answer arrives lost a new passphrase, a draft and a tip.

Only the last option was built. The others' figures are arithmetic, at the default settings.

| Option | Wait for the page | Written in a day | Why not |
| --- | --- | --- | --- |
| Before: write at each slot | 0.05 to 0.1 s, measured | 470 MB | It loses what it confirmed |
| Also write on SIGHUP | The same | 470 MB | Crashes and power cuts remain, and a handler would defeat `nohup` |
| Write on each change | The same | 256 KiB more for each key pressed | A file system's journal keeps the times of recent writes, and typing would stand out in it. Random extra writes can hide one write, but not a burst |
| Confirm after the next slot | Up to 48 s | 470 MB | Nobody would wait |
| Write the whole vault each second | Up to 1 s | 23 GB | Wear, on every reader's phone |
| **Write one 8 KiB page each second, which holds a change or the bytes that it had** | 0.1 to 1.0 s, measured | 1.2 GB | |

A change is the difference between two forms of the vault's contents, so no action has a record of its own to get wrong, and a text that
moves from a draft to a message is not written twice. Pages are sealed under the nonce of the vault that they follow, so the next whole
write erases them too, and a deleted text doesn't linger in them.

**What it costs.** An idle `source serve` used 114 ms of processor time in 96 s, where it had used 77 ms. The folder is 512 KiB larger. The longest
tip, pasted whole, takes about 17 s to confirm, by its size. After a crash, a deleted text's bytes stay in the old vault until the next unlock.

**Wrong guesses.**

- `/proc/PID/io` said that each beat wrote 512 KiB. Linux counts the whole large page that holds the file. A loop device's own counter showed 8,192 bytes.
- A slower answer seemed harmless. But the screen for a new passphrase lost its session before the next had begun, and left without the answer. And for a
  second after Send, the text could still be changed. Both races had been there, but shorter.
