# Two sets of rules

An audit rebuilds each document from the last, so any change to a rule makes every older archive fail. We had to change
three rules at once, because one seat could suspend half of the honest relays by changing its witness key in each repair.
More changes will follow before the next release.

## How a document names its rules

| Option | Why, or why not |
| --- | --- |
| A new field in the record | Old records don't have it, so a decoder would need to know the answer before it could read it |
| The version in the archive file's header | Nobody signs it, and the wire doesn't carry it |
| The epoch at which the rules change, in the program or a petition | It differs for each network, and a phone with one directory can't see it |
| Try the current rules, then the old | A quorum could pick the old ones for ever |
| **The first byte of the parameters** | Chosen |

That byte was `peel_version`, always 1. It is signed, it is in every genesis and directory, and only fields of fixed size
stand before it, so a later layout can be chosen by it. Version 0.1.0 refuses any other value, and so never acts on a
document that it would misread. It never goes down along a chain.

## Where the old rules live

A whole copy of the builder would be about 900 lines, nearly all of them equal to the current ones, and would still share
the types of statements and seats. So `released.rs` holds only the steps that differ, behind the trait `Rulebook`, and only
the audit reaches it. The current rules keep the number 2 however often they change, until they are released.

What keeps the shared steps honest is `vectors/archives/1`: 44 documents that the released code built and the released
program passes. They hold each of the old faults, an expulsion, a doubled receipt, voided silence, the cap, repairs,
every kind of change, and strikes and cuts that lapse. A change to a shared step fails their audit, and the step's old
body then moves to `released.rs`. A change to the layout of the record goes the same way: `Document` decodes its
directory first, so it can read an old record by that byte, and must write it back unchanged.

`Params::default()` names rules 1, so every simulated run crosses from a released genesis, and a seed draws what it always did.
A real ceremony names the current rules.

## A third set

Rules 2 were released in their turn. Before any step changed, the released builder made `vectors/archives/2`: 23 documents with rationed repairs,
cuts that repairs ignored, and each kind of charge. `Rulebook`'s own methods are now the current rules, and `released/first.rs` and `second.rs` override them.
Rules 3 add fields to the parameters, the directory and the record. Each is written only under those rules, after the byte that names them, so old
digests stand. The simulator's genesis still names rules 1, unless it states a least line.
