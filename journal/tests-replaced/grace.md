# Tests that changed with [a host's grace](../design/grace.md)

| the old test | the promise that it guarded | what guards that now |
|---|---|---|
| `test_a_host_with_a_generator_that_always_stalls_is_waited_for_five_seconds` | A generator that always stalls costs each interval 5.5 s at most | `…_has_its_grace_once_and_then_five_seconds`. The limit is the same from the second interval on. The first may take 10.5 s, since giving up after 5 s was the bug |
| `test_a_home_that_withholds_its_keys_wins_no_time_…` allowed 6 s, then 5 s for a dead generator, and 5 s for the home | The home gains no time from a slow pass | The same test, with the generator's 10 s. The home's share is still 5 s |
| `test_stories_that_still_fail`, seeds 219107, 301307 and 302404 | Three known issues stay visible | Those seeds tell other stories now, and must pass in `test_every_promise_is_kept`. Seed 7200107 shows the second issue. None of 400 new seeds showed the other two |
