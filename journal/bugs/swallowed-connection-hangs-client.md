# A client whose connections were swallowed hung for a quarter of an hour

- **Found by** a model testing the cluster under faults (`swallowed-connection-hangs-client`). The list of known bugs had it as a lead.
- **Showed** as seven kinds of call that had neither returned nor failed after 90 s, with a patience of 10 s, once a firewall dropped their open connections.
- **Cause.** Pings went over new connections and were answered, so the client went on waiting. TCP gave up only after some 900 s.
- **Fix.** A connection ends once it has gone unacknowledged for 10 s, idle ones too, and the request is sent again. Bodies over 256 KiB have connections of
  their own with 30 s, since a coordinator may leave a part unread for 20. The script's calls now return after 11 s.
- **Test.** `tests/client/test_transport.py`.
- **Cost.** A cut of over 10 s breaks a connection that would have lasted. Only Linux bounds unacknowledged data; elsewhere only a lost reply is noticed so soon.
