blueprint:
  name: "hushgrid: follow a setpoint"
  description: >-
    Writes a hushgrid device's setpoint to a number of watts, kilowatts or amps, whenever the two differ. Hands the device back
    when there is no setpoint, when it lapses, when the home goes offline, and when Home Assistant starts.
  domain: automation
  input:
    number:
      name: Number that sets the device's power or current
      selector: { entity: { domain: [number, input_number] } }
    switch:
      name: Switch that lets the device run
      description: Needed if the number can't go down to 0, as a charger's can't. It is off while the setpoint is below the number's least value. It is turned on each time that the device is handed back.
      default: ""
      selector: { entity: { domain: [switch, input_boolean] } }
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
    volts:
      name: Volts, for a number in amps
      default: 230
      selector: { number: { min: 1, max: 1000, mode: box } }
    phases:
      name: Phases, for a number in amps
      default: 1
      selector: { number: { min: 1, max: 3, mode: box } }
    repeat:
      name: Write every 10 s
      description: For a device that ends remote control unless it is told again. Otherwise leave it off, to spare the device's flash.
      default: false
      selector: { boolean: {} }
    take_over:
      name: Put the device under remote control
      description: Runs before each write.
      default: []
      selector: { action: {} }
    hand_back:
      name: Restore the device's own default
      description: Runs when a setpoint ends. In case that failed, it runs again each hour while there is none, and when the number comes back.
      selector: { action: {} }

variables:
  number: !input number
  switch: !input switch
  opposite_sign: !input opposite_sign
  volts: !input volts
  phases: !input phases
  repeats: !input repeat
  is_following: "{{ state_attr(this.entity_id, 'current') | int(0) > 0 }}"  # an earlier run waits for its lapse
  lasts_s: >-  # the message may have come late, and either clock may be wrong
    {% if trigger.id == 'setpoint' and trigger.payload_json.setpoint_kw is not none %}
      {{ [trigger.payload_json.valid_for_s, trigger.payload_json.valid_until - now().timestamp()] | min | round(2) }}
    {% else %} 0 {% endif %}
  unit: "{{ state_attr(number, 'unit_of_measurement') or 'kW' }}"
  per_kw: "{{ {'mW': 1000000, 'W': 1000, 'kW': 1, 'MW': 0.001, 'A': 1000 / volts / phases}.get(unit, 0) }}"
  least: "{{ state_attr(number, 'min') | float(0) }}"
  step: "{{ state_attr(number, 'step') | float(1) }}"
  wanted: >-  # amps go down to a step of the number, so that they pass no limit
    {% set exact = (trigger.payload_json.setpoint_kw if lasts_s > 0 else 0) * per_kw * (-1 if opposite_sign else 1) %}
    {{ ((exact / step) | round(2) | int * step if unit == 'A' else exact) | round(4) }}
  must_wait: "{{ least > 0 and wanted < least }}"
  value: "{{ ([least, wanted, state_attr(number, 'max') | float(wanted)] | sort)[1] }}"
  problem: >-
    {% if per_kw == 0 %} {{ number }} is in {{ unit }}, which is not a power or a current.
    {% elif must_wait and not switch %} {{ number }} can't go below {{ least }}. Give the automation a switch, so that the device can wait.
    {% endif %}
  must_write: >-
    {% set differs = not is_number(states(number)) or (states(number) | float - value) | abs > [step, 0.1 * per_kw] | min / 2 %}
    {{ repeats or not is_following or differs or (switch != '' and is_state(switch, 'off') != must_wait) }}
mode: restart  # so that each setpoint puts off the lapse of the last
trigger:
  - { platform: mqtt, topic: !input topic, id: setpoint }
  - { platform: mqtt, topic: !input availability, payload: offline, id: offline }
  - { platform: homeassistant, event: start, id: start }
  - { platform: event, event_type: automation_reloaded, id: start }
  - { platform: state, entity_id: !input number, from: unavailable, id: check }
  - { platform: time_pattern, minutes: 2, id: check }
condition: "{{ lasts_s > 0 or is_following != (trigger.id in ('start', 'check')) }}"
action:
  - if: "{{ lasts_s > 0 }}"
    then:
      - if: "{{ problem != '' }}"
        then:
          - service: persistent_notification.create
            data: { notification_id: "{{ this.entity_id }}", title: hushgrid, message: "{{ problem }}" }
      - if: "{{ must_write and per_kw != 0 }}"
        then:
          - choose: []
            default: !input take_over
            continue_on_error: true
          - service: "{{ number.split('.')[0] }}.set_value"
            continue_on_error: true
            target: { entity_id: !input number }
            data: { value: "{{ value }}" }
          - if: "{{ switch != '' }}"
            then:
              - service: "{{ switch.split('.')[0] }}.turn_{{ 'off' if must_wait else 'on' }}"
                continue_on_error: true
                target: { entity_id: "{{ switch }}" }
      - delay: { seconds: "{{ lasts_s }}" }
  - if: "{{ switch != '' }}"
    then:
      - service: "{{ switch.split('.')[0] }}.turn_on"
        continue_on_error: true
        target: { entity_id: "{{ switch }}" }
  - choose: []
    default: !input hand_back
