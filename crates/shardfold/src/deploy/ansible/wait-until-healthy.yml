- name: Wait until the cluster is healthy
  ansible.builtin.command:
    argv:
      ["{{ local_command }}", status, --wait, healthy, --timeout, "{{ health_timeout }}", --profile, "{{ local_profile }}"]
  delegate_to: localhost
  become: false
  run_once: true
  changed_when: false
