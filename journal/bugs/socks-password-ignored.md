# A SOCKS password in `HTTPS_PROXY` worked once

**Found by** a model tester of secrecy.

**How it showed.** From the second start on, the phone asked for a password that it was being given.

**Cause.** The web's variables were ignored once a SOCKS proxy was remembered, even when they named that proxy. The note keeps no password.

**Fix.** Such a variable counts if it names the remembered proxy.

**Test.** `any_variable_may_give_a_remembered_socks_proxy_its_password`.
