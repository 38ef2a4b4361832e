# True bulletins

A phone takes its payload past a cascade that witnesses list as closed, because its whole group does. Witnesses and relays each had their own rule
for what was closed. The entry ignored a refusal of a batch that it had never sent, and the witnesses didn't. So one such refusal a round kept a working
cascade listed. Its cohort went on using it, and whoever showed one phone the bulletins sent that phone's fragment into another cohort's batch.

## Options

| Option | Why, or why not |
| --- | --- |
| Witnesses use the entry's rule | It needs to know which batches are out, which only the entry does. Asking for the entry's receipt beside each refusal leaves drains, lapses and the idle rule to patch |
| Keep the witnesses' rule, and have doors obey it | Then listings come true, but any relay can close its cascade for ever with no batch lost |
| Five bulletins for a phone, and witnesses repeat what three list | It binds doors even against two hostile seats, but for the last moment. It costs two more signatures in every moved call, and still needs a rule for what to list |
| **Witnesses repeat the entry's placard, round by round** | Chosen. The entry's gate is the only rule. An entry that lies can only close its own cascade, which it always could |

The first two were argued, not built.

## What each part is for

| Part | Without it |
| --- | --- |
| A listing names its round | A door could show a bulletin for two rounds after the cascade had opened again |
| Witnesses pass placards to each other | An entry could keep its placard from one honest witness, whose listing two hostile seats would complete for one door |
| Nothing is listed after a quarter of the round | A door could hold one phone until its cohort had uploaded, and the entry then close the round |
| News is sent to every relay at once | Doors would learn it from pongs, up to a round apart |
| Silence counts only once a third of the entries have been heard | Three witnesses that were cut off or paused would close the whole network |

## Speed

In the simulator, with rounds of 500 ms:

| Event | Before | After |
| --- | --- | --- |
| An entry is cut off | Listed on hop 2's notice, or after 8 rounds with no loop | Listed a quarter into its first round with no placard |
| One link is cut, and bridged | The entry closed two rounds, and witnesses listed one of them | The entry closes one round, and witnesses list it |

The second row came from a test that failed. It had held that a cut link is listed for one round, and true bulletins listed two. The entry had
posted the second round's placard just before its probe came back. Now it holds the placard until the first slot.

## What is left

An entry with two hostile seats can time a closed placard so that just one honest witness takes it before the quarter is up. Ruling that out takes
agreement among witnesses in every round, and such an entry can already let one phone in alone.

## Two ways for a door to steer

Both were found by reading the phone's one call a slot.

| A door could | Fix |
| --- | --- |
| Choose between two true bulletins for one round that differed in `parts`, and so which group's order a moved phone followed | `parts` belongs to the round's listing, and comes from offers three rounds back, which nothing can change any more |
| Give a waking phone whichever missed directory had its lane in a wholly hostile cascade. By calculation that is one chance in ten after a day of draws, in place of one in 240 | A waking phone needs recent bulletins that name no later epoch |

For the second, a survey at each waking would cost several connections, and bulletins in every call about 400 bytes a slot. A flag in the hello costs one byte.
Expiring a directory with its term would leave the door that term's repairs to choose from. A test showed six uploads of six going to an epoch that was over, and now shows none.
