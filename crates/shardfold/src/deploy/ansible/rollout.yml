# Installs the nodes that are missing, and restarts those that run another binary: each coordinator by itself, and
# then the aggregators of one failure domain at a time. Running it again continues after a failure.
# `shardfold init` and `shardfold node add` replace this file. Set variables with --extra-vars or in group_vars/.
- name: Install and upgrade shardfold
  hosts: shardfold_nodes
  become: true
  gather_facts: false
  any_errors_fatal: true
  vars:
    cluster_directory: "{{ playbook_dir | dirname }}"
    local_command: "{{ shardfold_command | default('shardfold') }}"
    local_profile: "{{ shardfold_profile | default(cluster_directory ~ '/operator.toml') }}"
    local_node_directory: "{{ cluster_directory }}/nodes/{{ inventory_hostname }}"
    health_timeout: "{{ shardfold_health_timeout | default('30m') }}"
    marker_path: "{{ playbook_dir }}/never-started"
    node_directory: "{{ shardfold_directory }}/{{ inventory_hostname }}"
    unit_name: shardfold-{{ inventory_hostname }}.service

  tasks:
    - name: Find the binary for the nodes
      ansible.builtin.shell:
        cmd: realpath --canonicalize-existing "$(command -v {{ shardfold_binary | default(local_command) | quote }})"
      delegate_to: localhost
      become: false
      run_once: true
      changed_when: false
      check_mode: false
      register: binary_path

    - name: Read the binary
      ansible.builtin.stat:
        path: "{{ binary_path.stdout }}"
      delegate_to: localhost
      become: false
      run_once: true
      register: binary

    - name: Read the binary's header
      ansible.builtin.command:
        argv: [head, --bytes=4, "{{ binary_path.stdout }}"]
      delegate_to: localhost
      become: false
      run_once: true
      changed_when: false
      check_mode: false
      register: binary_header

    - name: Refuse a script, such as the command of the Python package
      ansible.builtin.assert:
        that: binary_header.stdout.endswith('ELF')
        fail_msg: "{{ binary_path.stdout }} is no ELF binary; pass --extra-vars shardfold_binary=PATH"
        quiet: true
      run_once: true

    - name: Find the installed configuration
      ansible.builtin.stat:
        path: "{{ node_directory }}/config.toml"
      register: configuration_file

    - name: Find the cluster's members
      ansible.builtin.import_tasks: find-members.yml

    - name: Skip the nodes that `node remove` has removed
      ansible.builtin.meta: end_host
      when: inventory_hostname not in members

    - name: Create the user
      ansible.builtin.user:
        name: "{{ shardfold_user }}"
        system: true
        create_home: false
      # Nodes that share a machine would lock each other out of its password file.
      register: user
      until: user is succeeded
      retries: 5
      delay: 1

    - name: Install the binary
      ansible.builtin.copy:
        src: "{{ binary_path.stdout }}"
        dest: "{{ shardfold_installed_binary }}"
        mode: "0755"
        validate: /bin/sh -c 'chmod +x "$0" && "$0" --version' %s

    - name: Create the directory of the machine's nodes
      ansible.builtin.file:
        path: "{{ shardfold_directory }}"
        state: directory

    - name: Create the node's directories
      ansible.builtin.file:
        path: "{{ item }}"
        state: directory
        owner: "{{ shardfold_user }}"
        mode: "0700"
      loop: ["{{ node_directory }}", "{{ node_directory }}/data"]

    - name: Give a kept disk's files to the user, whose ID changes when a machine is reinstalled
      ansible.builtin.file:
        path: "{{ node_directory }}"
        state: directory
        owner: "{{ shardfold_user }}"
        recurse: true
        follow: false
      when: configuration_file.stat.exists and configuration_file.stat.uid != user.uid | default(none)

    # A machine that is reinstalled later starts with an empty directory, and catches up from the other nodes.
    - name: Copy the first log entry to a cluster that has not started
      ansible.builtin.copy:
        src: "{{ local_node_directory }}/data/"
        dest: "{{ node_directory }}/data/"
        owner: "{{ shardfold_user }}"
        mode: "0600"
        directory_mode: "0700"
        force: false
      when: is_first_installation and not configuration_file.stat.exists

    # `renew` and the operator edit the installed files, so neither is replaced.
    - name: Install the configuration
      ansible.builtin.copy:
        src: "{{ local_node_directory }}/config.toml"
        dest: "{{ node_directory }}/config.toml"
        owner: "{{ shardfold_user }}"
        mode: "0600"
      diff: false
      when: not configuration_file.stat.exists

    - name: Find the unit
      ansible.builtin.stat:
        path: /etc/systemd/system/{{ unit_name }}
      register: unit_file

    - name: Install the unit
      ansible.builtin.copy:
        src: "{{ local_node_directory }}/{{ unit_name }}"
        dest: /etc/systemd/system/{{ unit_name }}
        mode: "0644"
      when: not unit_file.stat.exists

    - name: Start the unit
      ansible.builtin.systemd_service:
        name: "{{ unit_name }}"
        daemon_reload: "{{ not unit_file.stat.exists }}"
        enabled: true
        state: started
      register: unit

    # The status is the one before the start, in which a unit that was stopped has no process.
    - name: Read the binary that the node runs
      ansible.builtin.command:
        argv: [sha1sum, "/proc/{{ unit.status.MainPID }}/exe"]
      changed_when: false
      check_mode: false
      register: running_binary
      when: unit.status.MainPID | default('0') != '0'

    - name: Compare the binaries
      ansible.builtin.set_fact:
        outdated_groups: >-
          {{ [] if running_binary is skipped or binary.stat.checksum in running_binary.stdout else [shardfold_restart_group] }}

    - name: Wait until the cluster is healthy
      ansible.builtin.import_tasks: wait-until-healthy.yml

    - name: Read the status of the started cluster
      ansible.builtin.import_tasks: read-status.yml

    - name: Restart the nodes that run another binary
      ansible.builtin.include_tasks: restart-group.yml
      loop: "{{ ansible_play_hosts | map('extract', hostvars, 'outdated_groups') | flatten | unique | sort }}"
      loop_control:
        loop_var: restart_group
