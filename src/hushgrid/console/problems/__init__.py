"""What can be wrong with a deployment: a module for each subject, and the advice for each problem."""
