# Open bugs without a test
