# Restarts the outdated nodes of `restart_group`. Every host includes this file, so the groups stay in sequence.
- name: Restart the unit
  ansible.builtin.systemd_service:
    name: "{{ unit_name }}"
    state: restarted
  when: restart_group in outdated_groups

# Until the new process has reached the leader, `status` can still describe the previous one.
- name: Wait until the node has rejoined
  ansible.builtin.uri:
    url: "{{ shardfold_health_url }}"
    use_proxy: false
  register: node_health
  until: node_health.status == 200
  retries: 600
  delay: 1
  when: restart_group in outdated_groups and not ansible_check_mode

- name: Wait until the cluster is healthy
  ansible.builtin.import_tasks: wait-until-healthy.yml
