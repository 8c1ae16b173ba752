"""The coordinator process: public API, intake, job driver and steward."""
