# What the lab records, and what it takes on trust

## The problem

The lab must account for every accepted packet, and `siege.toml` has about 62 million. A line for each would be
gigabytes to move between hosts. A lab that counted a packet as delivered because nothing complained would
prove nothing.

## Options

| Option | Why not, or why |
| --- | --- |
| A line for each try, checked at the end | Not built. At even 50 bytes a try it is 3 GB |
| Counters from the relays and mailboxes | Not built. They are the parties under test, and a fifth of them lie |
| Check each try where its phone runs, and record totals for each batch | Chosen |

A try is delivered if the mailbox's sealed answer opened in time. Any other accepted try is traced through the
public ports, as its sender could do, and the verdict is checked on the spot. The record keeps a count for each
batch and link, with one of the verdicts, which the checker verifies again from the genesis. `silent_losses` is
never counted directly. It is what remains of `accepted`, so a try that the lab forgets fails the run.

The lists of messages are what grows: 211 bytes a message in `sent.jsonl` and `shown.jsonl` together, measured on
3,935 messages. `tip_share` could mean tips for each packet, or the share of packets that hold a fragment. We took
the second, which is the only one that works up to 1. It gives `siege.toml` about 230,000 messages, or 47 MiB.

One figure is taken on trust: `harmed` is the hostile relay's own count, since only it knows what it did.

## Wrong guesses

- **The settling was counted as load.** The first `small.toml` run reported 179,485 packets offered where the
  scenario asks for 160,000. The extra ones meet no faults, so they flattered the confirmed share and the waits.
  They are now reported apart.
- **Phones started with the servers.** They fetched their keys before the desks had published any, and then slept
  until time 0, which waited for them. No run began. Phones and authorities now start once the keys are out,
  which also puts every relay in epoch 1.
- **One process could play 2,000 packets a second.** On a busy host it fell rounds behind: `dropper.toml` confirmed
  81% with a median wait of 7 rounds, though every accepted try was accounted for. A phone's packet costs 225 to
  400 µs there, about two fifths of it in the kernel. A process now plays 1,000.
- **A wrongly named link always meant a bug.** With the host's load average near 150 on 32 cores, exits gave up on
  sound witnesses. The same scenarios passed in the simulator. We kept the checker strict, since a rule that
  excused slow nodes would also excuse slow code, and added a note from the kernel's count of time spent waiting
  for a core.
- **The lab's desk needed no store.** It wrote a line and then marked the tip, microseconds apart. On separate machines
  a real power cut fell between the two, and one tip was shown twice. It now commits each showing to its own
  disk first, as the product's desk does, and a showing that is recorded twice counts once.
- **A confirmed reply can always be fetched.** `colluders.toml` has five relays and expels one, which leaves no
  cascade. Replies are now waived, with a note, when fewer than five relays are left.
