"""The board's side of `hushgrid join`: issuing invitations, and the service that answers them."""
