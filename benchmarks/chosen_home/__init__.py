"""An altered operator against one chosen home, on real processes. The home is a real `hushgrid home`."""
