# The baseline

Later versions are timed against the commit whose subject begins `baseline:`. It is the first in
which a transfer goes from submission to a finalized receipt through the handoff, on real processes.
