blueprint:
  name: "hushgrid: follow a setpoint"
  description: >-
    Writes a hushgrid device's setpoint to a number, in W or kW as that number has it. Hands the device back
    when there is no setpoint, when it lapses, when the home goes offline, and when Home Assistant starts.
  domain: automation
  input:
    number:
      name: Number that sets the device's power
      selector: { entity: { domain: [number, input_number] } }
    topic:
      name: Setpoint topic
      default: hushgrid/home/battery/setpoint
      selector: { text: {} }
    availability:
      name: Availability topic
      default: hushgrid/home/availability
      selector: { text: {} }
    opposite_sign:
      name: Its sign is the other way
      description: For hushgrid, power is positive while a device draws it.
      default: false
      selector: { boolean: {} }
    take_over:
      name: Put the device under remote control
      description: Runs before each setpoint, about every 10 s.
      default: []
      selector: { action: {} }
    hand_back:
      name: Restore the device's own default
      description: Runs about every 10 s while there is no setpoint.
      selector: { action: {} }

variables:
  number: !input number
  opposite_sign: !input opposite_sign
mode: restart  # so that each setpoint puts off the lapse of the last
trigger:
  - { platform: mqtt, topic: !input topic, id: setpoint }
  - { platform: mqtt, topic: !input availability, payload: offline }
  - { platform: homeassistant, event: start }
action:
  - if: >-
      {{ trigger.id == 'setpoint' and trigger.payload_json.setpoint_kw is not none
         and trigger.payload_json.valid_until > now().timestamp() }}
    then:
      - choose: []
        default: !input take_over
        continue_on_error: true
      - service: "{{ number.split('.')[0] }}.set_value"
        continue_on_error: true
        target: { entity_id: !input number }
        data:
          value: >-
            {% set factor = 1000 if state_attr(number, 'unit_of_measurement') == 'W' else 1 %}
            {% set wanted = trigger.payload_json.setpoint_kw * factor * (-1 if opposite_sign else 1) %}
            {{ ([state_attr(number, 'min'), wanted, state_attr(number, 'max')] | sort)[1] | round(3) }}
      - delay:  # the message may have come late, and either clock may be wrong
          seconds: >-
            {{ max(0, min(trigger.payload_json.valid_for_s, trigger.payload_json.valid_until - now().timestamp())) }}
  - choose: []
    default: !input hand_back
