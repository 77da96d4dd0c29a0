"""Talking to real equipment: MQTT and OCPP."""
