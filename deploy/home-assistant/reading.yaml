blueprint:
  name: "hushgrid: send a reading"
  description: >-
    Publishes a sensor as one reading of a hushgrid device, on each change and twice a minute, in the reading's own unit.
    A sensor whose unit can't be converted to that is sent as unavailable. One that has stopped reporting is not sent.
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
    frozen_after_min:
      name: Minutes without a report after which it is frozen
      description: Raise this for a sensor that reports only changes. 0 means never.
      default: 10
      selector: { number: { min: 0, max: 1440, mode: box } }

variables:
  sensor: !input sensor
  topic: !input topic
  opposite_sign: !input opposite_sign
  frozen_after_min: !input frozen_after_min
  factors:  # by the last word of the reading's name, and then by the sensor's unit
    kw: { mW: 0.000001, W: 0.001, kW: 1, MW: 1000 }
    kwh: { mWh: 0.000001, Wh: 0.001, kWh: 1, MWh: 1000 }
    h: { s: 0.000277778, min: 0.016666667, h: 1, d: 24 }
    c: { °C: 1, °F: 0.555555556, K: 1 }
    percent: { "%": 1 }
  zeros: { °F: 32, K: 273.15 }
  payload: >-
    {% set kind, unit = topic.split('_')[-1], state_attr(sensor, 'unit_of_measurement') %}
    {% set factor = factors[kind].get(unit) if unit and kind in factors else 1 %}
    {% if factor and is_number(states(sensor)) %}
      {% set zero = zeros.get(unit, 0) if kind == 'c' else 0 %}
      {{ ((states(sensor) | float - zero) * factor * (-1 if opposite_sign else 1)) | round(6) }}
    {% else %} unavailable {% endif %}
  is_frozen: >-  # a helper, such as an input_number, changes only when somebody sets it
    {% set state = states[sensor] %}
    {{ frozen_after_min > 0 and sensor.startswith('sensor.') and state is not none
       and (now() - state.last_reported | default(state.last_updated)).total_seconds() > 60 * frozen_after_min }}
mode: queued
trigger:
  - { platform: state, entity_id: !input sensor }
  - { platform: time_pattern, seconds: "/30" }
condition: "{{ not is_frozen }}"
action:
  - service: mqtt.publish
    data:
      topic: !input topic
      payload: "{{ payload }}"
