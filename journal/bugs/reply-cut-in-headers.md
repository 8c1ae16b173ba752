# A reply that was cut in its headers passed for an empty one

- **Found by** a model testing the clients (`reply-cut-in-headers`).
- **Showed** as a report of 0 bytes, with exit 0.
- **Cause.** Python ends the headers where the connection ends.
- **Fix.** A success with neither a length nor chunks, or such a refusal with no body, is a broken connection.
- **Test.** `tests/client/test_transport.py`.
- **Cost.** A proxy that ends its replies only by closing cannot be used.
