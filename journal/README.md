# The journal

The journal holds the project's history: what went wrong, what was tried, and why one way was chosen.
[The manual](../README.md) describes the product as it is today, and is right wherever the two differ.

| folder | holds | read it |
|---|---|---|
| [design/](design/README.md) | One entry for each key decision: the problem, the options with their figures, and the wrong guesses. The index says which are superseded | before you change a part, or to learn why it is as it is |
| [bugs/](bugs/README.md) | One file for each numbered bug: how it showed, its cause and its fix. The index says which are still open | when a test or an entry names an id such as N45 |
| [tests-replaced/](tests-replaced/) | For each test that was deleted or changed, the promise that it guarded and the test that guards it now, with reviews of those claims | to find out where a test went |

Entries are not rewritten when the code changes, so they may name files, tests and flags that have gone. A commit that is marked
"not in the repository" can't be checked out, so its figures can't be reproduced exactly. The testers and reviewers that the entries
mention were models.

To add an entry, write one file in the right folder, and add a line to that folder's index. If it replaces an earlier decision, say
so at the top of the earlier entry.
