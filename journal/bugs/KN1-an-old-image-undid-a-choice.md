# KN1: a box that booted from a recent image went back to earlier choices in silence

Status: partly fixed

**Found by** reading the known issues.

**How it showed.** An owner raised a battery's reserve. The box then booted from an image of its whole disk that was under an hour old, and steered by the old reserve.

**Cause.** Every copy of the choices is on the box. The cell's copy of its setpoints showed only how long it had run, and a full disk could explain up to an hour.

**Fix.** That copy now ends with the number of the choices' last save. A box that has booted, and gets back a higher number than its own, pauses itself and asks its owner to check. The number is encrypted, and lies in the padding, so the copy's size shows nothing. The choice itself is still lost. The box can't tell if the cell has lost its copy too, or if the choice came after the last record.

**Test.** `tests/pages/test_old_image.py`, and `test_the_count_of_choices_comes_back_and_does_not_show_in_the_size`.

**Cost.** None.
