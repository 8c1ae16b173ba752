"""Where the readers say what they took and what they left out."""

import logging

log = logging.getLogger("medoid.client.readers")  # users are told to listen to `medoid.client`
