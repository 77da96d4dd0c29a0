# K76: a home that holds up only its neighbours is not named

Status: open

**Found by** a review of the prepared pass.

**Cause.** A branch goes from child to parent, and the cell sees neither its sending nor its arrival.

**No fix is possible within one pass.** A child that withholds its branch, a parent that says that none came, and a line that loses it all give the cell the
same messages. A report by neighbours would therefore let a parent have an honest child named, which is promised never to happen.
A root that lists a dead grandchild can say the same of its relay. Counting over many intervals was not tried: a home has the same few neighbours in each.

The harm is bounded: the parent goes on after its wait, the row is handed in alone, and nobody loses a place.

**Test.** `test_a_home_that_holds_up_only_its_neighbours_is_named` is expected to fail. So is the test of a home that hides its name, in `tests/transport/test_route.py`.
