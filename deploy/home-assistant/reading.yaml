blueprint:
  name: "hushgrid: send a reading"
  description: >-
    Publishes a sensor as one reading of a hushgrid device, on each change and twice a minute.
    W, Wh and °F are converted.
  domain: automation
  input:
    sensor:
      name: Sensor
      selector: { entity: {} }
    topic:
      name: Topic
      description: hushgrid/HOME/DEVICE/READING
      default: hushgrid/home/base/power_kw
      selector: { text: {} }
    opposite_sign:
      name: Its sign is the other way
      description: For hushgrid, power is positive while a device draws it.
      default: false
      selector: { boolean: {} }

variables:
  sensor: !input sensor
  opposite_sign: !input opposite_sign
mode: queued
trigger:
  - { platform: state, entity_id: !input sensor }
  - { platform: time_pattern, seconds: "/30" }
action:
  - service: mqtt.publish
    data:
      topic: !input topic
      payload: >-
        {% set unit = state_attr(sensor, 'unit_of_measurement') %}
        {% if not is_number(states(sensor)) %} unavailable
        {% elif unit == '°F' %} {{ (states(sensor) | float - 32) / 1.8 }}
        {% else %} {{ states(sensor) | float / (1000 if unit in ('W', 'Wh') else 1) * (-1 if opposite_sign else 1) }}
        {% endif %}
