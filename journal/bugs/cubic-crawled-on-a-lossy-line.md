# Batches crawled on a slightly lossy line

- **Found by** a model developer, following a lead that single links stall at 0.2% to 1% packet loss. A model tester of the core found it too: under Reno, 0.2% made a relay and its sound neighbour rest as a pair after 40 rounds.
- **How it showed.** 2 MB on one connection each round, with a round trip of 130 ms, through a TUN device that dropped packets at random:

  | Control | Loss | Median | Longest |
  | --- | --- | --- | --- |
  | Cubic | 0.2% | 3.6 s | 17 s |
  | Cubic | 1% | 10 s | 23 s |
  | BBR | 1% | 0.3 s | 0.4 s |

- **Cause.** Every test had run on hosts with BBR, and the simulator models BBR. Debian's default is Cubic, which takes each loss for a full line.
- **Fix.** Each link asks for BBR. Only root can load its module, so the package's kernel settings choose it too, and `doctor` warns of any other.
- **Tests.** `test_a_link_uses_bbr_though_the_hosts_default_is_another`, `test_with_the_packaged_settings_tcp_keeps_its_speed_…`.
- **Cost.** The setting holds for every program on the host. A kernel with no BBR at all still crawls.
