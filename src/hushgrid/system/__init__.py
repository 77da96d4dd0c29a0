"""What a process needs of its machine: errors, files, configs, logs and ports."""
