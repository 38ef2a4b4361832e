# Any HTTP 501 was taken for Tor's SOCKS port

**Found by** a model that read the code.

**How it showed.** A proxy that doesn't do `CONNECT` got the advice to write `socks5h://`.

**Cause.** Only the status code was looked at.

**Fix.** The answer must begin with Tor's own words.

**Test.** A case in the driver's table of proxies that refuse.
