# The desk over HTTPS

**The problem.** The desk listened only on loopback, so each reporter needed an account on its machine for a tunnel. That account could also copy the desk's folder.

| Option | Why not |
| --- | --- |
| TLS in the desk | It would need certificates, their renewal and limits on strangers' connections, in the process that holds the keys. A proxy has all of those |
| Plain HTTP to a proxy on another machine | Tips would cross a network in the clear |
| The same port, told apart by a header | A proxy that dropped the header would make every stranger local |
| **A second loopback port, for a proxy on the same machine** | The newsroom must run one |

**The first sign-in.** `second-factor require` lets a member with no factor set one up with the passphrase alone. From outside, that would let whoever had learnt
a new colleague's passphrase set up their own. So it takes a set-up code from an administrator. A login remembers that it came from outside, and the gate that every
call passes refuses it without a factor.

**Guessing.** On loopback the desk says when only the code is missing, which would let a stranger try passphrases by themselves. Over HTTPS all refusals read the same,
and failures are rationed: 480 a day for a name, and 9,600 for all. The count goes by name and not by address, since a VPN or a proxy gives many people one address.
That lets an attacker keep someone out, so the lock screen lies under the bookmark's secret, where only staff and former staff find it.

A right passphrase used to be refused later, by a write of the wrong code's count, or by a whole unlock. Now a locked desk checks and counts the code in its settings alone, and every refusal waits for a whole second.
Waiting alone can't hide a large desk's unlock, and not counting would allow 480 guesses a day in place of 100 a month. A desk that can't write the count still opens, to use its reserve.

**Replay.** The same form gets the same session again, so that a double click doesn't fail on its spent code. Over HTTPS that lasts ten seconds.
