- name: Read the cluster's status
  ansible.builtin.command:
    argv: ["{{ local_command }}", status, --json, --profile, "{{ local_profile }}", --leader-timeout, 5s]
  delegate_to: localhost
  become: false
  run_once: true
  changed_when: false
  check_mode: false
  register: status
  # 5: there is no leader.
  failed_when: status.rc not in [0, 5]

- name: Record that the cluster has started
  ansible.builtin.file:
    path: "{{ marker_path }}"
    state: absent
  delegate_to: localhost
  become: false
  run_once: true
  when: status.rc == 0
