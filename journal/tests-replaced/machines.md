# The many-machine benchmark

An inventory replaced the list of addresses, and the options that placed servers.

| old test | what it guarded | what guards it now |
|---|---|---|
| `test_homes_in_cells_make_their_own_keys_and_all_connect` | Machines make their own homes' keys, and all of them connect | `test_a_swarm_in_cells_makes_its_own_keys_and_its_times_are_tabled`, in which every cell has emulated homes too |
| `test_each_server_is_on_a_machine_at_the_site_that_the_index_gives_it_and_no_home_is` | Servers are at the sites that the directory names. Homes were at none, and now are where the inventory puts them | `test_servers_are_at_their_sites_and_a_cell_is_on_its_first_brokers_machine`, which reads a real directory |

A model that did not write the change has read both. They are a little *weaker*: the first now has few of the product's own homes,
and the second no longer counts the servers, so it would miss one that the directory gives no site.
The second now checks that again.
