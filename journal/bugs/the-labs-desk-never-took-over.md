# The lab's desk never took over after its disk was put back

**Found by** the simulator, with `newsroom-disks`. It came in with [one desk at a time](../one-desk.md).

**How it showed.** 73 tips were shown twice.

**Cause.** A desk on an old disk finds a higher token, and only reads. It shows tips as new, leaves no note, and warns that it needs `take-over`. The lab's journalist
took over after a restore, but ignored this warning. When that disk was wiped too, the restored desk found no note of those tips.

**Fix.** The lab's journalist heeds the warning. The checker is unchanged: any tip that is new twice fails a run.

**What remains.** A real desk that is lost while it only reads has the same result. That is a [stated limit](../../docs/limits.md#mail), and 0.6.0 didn't have it for a desk that was put back.

| Way to end it | Its price |
| --- | --- |
| A desk that only reads labels every tip recovered | `take-over` fetches first, so after any restore the tips that nobody has seen would look like those already dealt with |
| It holds tips back until it takes over | A backup could not be tried, and tips would wait for an admin |
| It leaves notes | Replicas would take writes from several copies again |

**Tests.** `failing_mailboxes_and_desks_lose_nothing_under_a_real_networks_share_of_blanks`, and `a_tip_that_a_copy_has_shown_is_new_at_a_restored_desk_only_if_that_copy_never_took_over`.
