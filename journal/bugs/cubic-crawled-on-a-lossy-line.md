# Batches crawled on a slightly lossy line

- **Found by** a model developer, following a tester's lead that single links stall at 0.2% to 1% packet loss.
- **How it showed.** 2 MB on one connection each round, with a round trip of 130 ms, through a TUN device that dropped packets at random:

  | Control | Loss | Median | Longest |
  | --- | --- | --- | --- |
  | Cubic | 0.2% | 3.6 s | 17 s |
  | Cubic | 1% | 10 s | 23 s |
  | BBR | 1% | 0.3 s | 0.4 s |

- **Cause.** Every test had run on hosts with BBR, and the simulator models BBR. Debian's default is Cubic, which takes each loss for a full line.
- **Fix.** The package's kernel settings choose BBR, and `doctor` warns of any other. A socket can't choose it alone: only root can load its module.
- **Test.** `test_with_the_packaged_settings_tcp_keeps_its_speed_through_losses_and_doctor_knows`.
- **Cost.** The setting holds for every program on the host.
