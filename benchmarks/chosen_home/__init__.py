"""An altered operator against one chosen home, on real processes. The home is a real `hushgrid home`.

All but `drift` and `other_terms` also run on commit 567e67d, which had no outlook: copy this folder into a
checkout of it.
"""
