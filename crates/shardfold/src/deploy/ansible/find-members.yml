# Sets `members` and `is_first_installation`, or fails. The inventory keeps removed nodes, and a coordinator's
# configuration has the CA's key, so the inventory stands for the members only in a cluster that has never started.
- name: Ask the leader
  ansible.builtin.import_tasks: read-status.yml

- name: Find the units that start at boot
  ansible.builtin.command:
    argv: [systemctl, is-enabled, --quiet, "{{ unit_name }}"]
  changed_when: false
  failed_when: false
  check_mode: false
  register: enablement

- name: Start those units, so that a leader is elected
  ansible.builtin.systemd_service:
    name: "{{ unit_name }}"
    state: started
  register: early_start
  when: status.rc != 0 and enablement.rc == 0 and configuration_file.stat.exists

- name: Ask again once the started units have elected a leader
  when: ansible_play_hosts | map('extract', hostvars, 'early_start') | select('changed') | length > 0
  block:
    - name: Wait for the election
      ansible.builtin.command:
        argv:
          - "{{ local_command }}"
          - status
          - --wait=healthy
          - --timeout={{ shardfold_leader_timeout | default('1m') }}
          - --profile={{ local_profile }}
      delegate_to: localhost
      become: false
      run_once: true
      changed_when: false
      failed_when: false

    - name: Ask the leader again
      ansible.builtin.include_tasks: read-status.yml

# Without a leader, the marker can also remain from a manual installation. The playbook installs every configuration
# before it enables a unit, so any other combination is not an interrupted first run.
- name: Decide whether this is the first installation
  ansible.builtin.set_fact:
    is_first_installation: >-
      {{ status.rc != 0 and marker_path is exists and ansible_play_hosts | length == groups.shardfold_nodes | length
         and (0 not in ansible_play_hosts | map('extract', hostvars, ['enablement', 'rc'])
              or ansible_play_hosts | map('extract', hostvars, ['configuration_file', 'stat', 'exists']) is all) }}

- name: Refuse to install nodes that may have been removed
  ansible.builtin.assert:
    that: status.rc == 0 or is_first_installation or shardfold_members is defined
    fail_msg: >-
      The cluster has no leader, so the playbook cannot tell which nodes are removed, and has installed nothing.
      Name the nodes to install or start with --extra-vars shardfold_members=NAME,NAME
    quiet: true
  run_once: true

- name: List the members
  ansible.builtin.set_fact:
    members: >-
      {{ (status.stdout | from_json).nodes | map(attribute='name') | list if status.rc == 0
         else groups.shardfold_nodes if is_first_installation else shardfold_members.split(',') }}

- name: Stop a removed node again
  ansible.builtin.systemd_service:
    name: "{{ unit_name }}"
    state: stopped
  when: early_start is changed and inventory_hostname not in members
