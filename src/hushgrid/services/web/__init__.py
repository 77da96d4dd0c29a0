"""What the home's page and the members' page share: a frame, a style, prices and a chart."""
