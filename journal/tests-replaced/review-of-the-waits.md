# Review of the tests changed with the grace and the forks

| test | verdict |
|---|---|
| A generator that always stalls | The first interval's limit rose from 5.5 to 10.5 s, which the fix requires. Later ones are as strict |
| A home that withholds its keys | The limit rose by the same 5 s. The home's share is unchanged |
| Seeds 219107, 301307 and 302404 | Weaker: they now tell other stories, so they no longer show their three known issues, and no seed replaced them. The journal still calls 302404 open |
| `five_homes.txt` | Two messages changed places. As strict |
| An auditor that hangs up | One assertion on `deposit`'s result is gone. Those on the prices stand |
| The auditor's tests of the forks | No assertion was removed since dca727b9. The forged history's and the privacy tests were not compared |
