# The peak at full size

## Question

Does the brief's load hold on 512 cores through the last-level merges, and through the loss and return of a zone? That is 20 billion rows, 2 million records/s and 300 scan clients for 30 minutes.
It has run only for 4 minutes, on an older design. One machine cannot answer it: the table needs 2 TB of disk, the cost of a scan on each of 216 nodes and of the slowest among them does not exist with 6 processes,
and one machine has [mispredicted](separate-machines.md) merges and zone loss.
