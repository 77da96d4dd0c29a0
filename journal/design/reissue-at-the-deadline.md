# Reissuing the schedule when no record comes

## The problem

Once [the auditor's signature](../../docs/protocol.md) became the commit, no record at all is written while it is away. That was already so with the ledger or every coordinator away. Devices hold and say stale by themselves. But `/api/schedule` went on saying `fresh` of an old interval, with a warning only after 10 s, and the OpenADR feed had no event in force.

## Options

- **Let the leader write unsigned stale records.** That is the second way to commit that caused the forks.
- **Leave it to `warnings`.** OpenADR clients never see those, and a client that reads `status` is misled.
- **Reissue in the console.** Chosen. One pure function of the newest record, the coordinator's health, the timetable and the time. It is worked out for each request, so a console that was paused can't answer with old news.

A reissue has no hash and no id on the stream, so nobody takes it for a record, and a client that resumes still gets the real one. It comes one second after the deadline: a console reads the ledger twice a second, and without that a fresh record from the last moment would show as stale first. A console that can't read the ledger says `no_ledger`, although another coordinator may have written a fresh record. It can't know, and stale is the safe answer.

Only the newest missing interval is reissued. Listing all of them would make up to a day of events that no record backs.

## Records that the store has made up

Consoles checked hashes but no signatures, so whoever could write to etcd could serve any price to every client. They now check both signatures of the newest record, and of the last of each page. Records of earlier releases have no coordinator's signature, so a thief could write a whole chain in that form. A console therefore notes in `data_dir` that it has seen a signed record, and refuses an unsigned newest one from then on. Older history in that form still rests on `verify` and on backups.

## The feed's list

`/events` listed every interval ever, so a client that pages to the end made 2,100 requests a poll after a year. It now lists the 288 records that are in memory, which is 6 requests and no read of the ledger.
