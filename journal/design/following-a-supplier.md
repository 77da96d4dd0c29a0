# Following a supplier's events

## The problem

The VEN joined the supplier's intervals, knew each result by its start, and worked out calls and cancellations from its own last 100 orders.
Independent tests lost confirmed caps, or ran deleted events, in eight ways with that one cause: E1, E3, E4, E5, E12, E14, U8 and K18.

## What was chosen

The VEN posts the whole list. The leader gives it to one pure function, `follow`, with what the last record says was taken and what an operator overrode.
The VEN runs the same function, to learn whether to post and which alarms to raise. These options were weighed by reasoning, and only the chosen ones were built.

| question | chosen | turned down, and why |
|---|---|---|
| Who decides which changes are taken? | The leader | The VEN. After a lost disk it sees no records for a while, would take a running event for a new and refused one, and so withdraw it |
| Where do records keep the requests? | A further field of the header | A key in `controls`, or an eighth item in an event. Homes of 0.3.0 refuse both, but keep a further field |
| How does an event give up hours? | In place, and always allowed | Cancel and call. That needs one of the month's events, and a start to come |
| What does a split count as? | Two events, even in a full month | One. The list would need a mark, since two events of one gate look the same. Refusing it would either run a withdrawn hour or drop a confirmed one |
| Can a running event grow? | Yes, within the programme's hours | Barring it left 24 intervals that were asked for with no cap |
| An event that is first seen after its start | Refused, with an alarm | Calling its remaining hours. The last four hours of any overlong event would then run, from a list that had not changed |
| Hours that touch and differ in their caps | The lowest, as documented | A cap for each hour. An event has one cap, so the controls would change with no order |

## Traps that were seen on the way

- Splitting and growing together could keep one event going for ever. So nothing grows in a month that is over its number.
- A later start could move an announced event out of the forecast's reach, where cancelling is free. It then stays listed as cancelled.
- The auditor retraces a gate's changes in one order, and orders can come in any. If the two disagreed the market would stop, so the leader asks `allows` itself, and puts off a change by one gate if it fails.
- The first version took the loss of an event's one accepted stretch for a move to its other, refused one, and let it run. A refused stretch is now noted as a request for no cap.
- The first version tried the soonest change first. In 3 of 200 seeds a change then leant on hours that the same list withdrew, and held them. Withdrawals now come first.
- A supplier may edit by deleting and creating. Of two lists between two gates only the later counts, so that stops no running event.

## What it cost

- A record grows by about 35 bytes for each request to come, and by nothing without a VEN.
- An auditor of 0.3.0 signs no further field, and knows neither reshaping nor the zone. Until it is upgraded, [the VEN posts plain orders](../bugs/N1300-a-ven-beside-an-older-auditor.md).
- An operator who runs a false VTN can trim a called event by single intervals, and so give its premium twelve sizes. It can only take away, within hours that the programme allowed.
- A poll takes four requests in place of one, and six when something has changed.
