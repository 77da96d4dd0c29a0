# The whole grid on 1,000 hosts

`test_only_a_fleet_on_large_hosts_sums_the_whole_grid_and_never_twice`, in `tests/market/test_search.py`, guarded two things. A fleet on large hosts finds any price in one pass.
A fleet on many hosts keeps its short ladders, and its example was 400,000 homes on 1,000 hosts.

That fleet now [sums the whole grid on purpose](../design/large-hosts.md#hosts-of-50-homes). `test_only_a_large_fleet_on_few_hosts_sums_the_whole_grid_and_never_twice` has the same assertions.
Its fleets that keep short ladders are 400,000 homes on 2,000 hosts, and 20,000 on 32. It adds two that sum the grid.

A second reader, who did not write the change, read the diff. The assertions are the same, and both outcomes still have cases.
