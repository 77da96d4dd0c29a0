# N774: a solar farm made room in a substation

Status: fixed

**How it showed.** An independent test of the fixes to the board's tools and the readers found it. It ran at 123% by night. In a mesh, two ran at 112%.

**Cause.** Plants were switched off only in zones with homes of their own, and a transformer lowered only the homes that it alone supplied.

**Fix.** Both go by all the homes that a zone helps to supply.

**Test.** The cases `two_lanes_beside_a_solar_farm` and `a_lane_between_two_streets`.
