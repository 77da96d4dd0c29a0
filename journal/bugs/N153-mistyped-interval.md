# N153: a mistyped `interval` column added up the rows of all intervals

Status: fixed

**How it showed.** An independent tester suspected it, and a test of the gateway showed it. With a column called `Interval` or `intervall`, in CSV or Parquet, each agent bid the sum of all its intervals. Nothing warned.

**Cause.** That column is optional, and other columns are ignored.

**Fix.** A file with no `interval`, but a column whose name contains it or is close to it, leaves all agents out. `problems.txt` names the column.

**Test.** `tests/services/test_file_gateway.py`: `mistyped_interval_column`.

**Cost.** A column such as `internal` must be renamed, in a file with no `interval`. A wholly other name, such as `slot`, is still ignored.

An independent tester saw its test fail without the fix, and tried nothing more.
