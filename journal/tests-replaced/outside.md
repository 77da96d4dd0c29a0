| old test | the promise that it guarded | what guards that now |
|---|---|---|
| the bytes of `hello statement` in `protocol/outer/golden.json` | nodes that are out can read this release | The same test, pinned again with `is_head_signed`. All nodes upgrade together from 2374d0c, and no later release is out |
