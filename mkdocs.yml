# For Zensical: `make docs`.
site_name: Treadle
site_description: Runs Python tasks and actors on a cluster, and hands back futures

nav:
  - Quick start: index.md
  - Working on a cluster: working.md
  - Code and values: values.md
  - Queues: queue.md
  - Data frames: dataframes.md
  - Joining, grouping and sorting: tables.md
  - Shuffling tables: shuffles.md
  - Pool: pool.md
  - Placement groups: placement-groups.md
  - Large shuffles: large-shuffles.md
  - Resuming a job: resume.md
  - Running a cluster: cluster.md
  - Slurm, systemd and Kubernetes: deploying.md
  - Watching a cluster: monitoring.md
  - Memory and disk: memory.md
  - Draining and restarting nodes: restarts.md
  - Spot machines: spot-machines.md
  - Growing and shrinking: scaling.md
  - Sharing a cluster: sharing.md
  - Submitting jobs: submit.md
  - How a job ends: endings.md
  - Past jobs: history.md
  - What Treadle promises: promises.md
  - Known issues: known-issues.md
  - Performance: performance.md
  - Coming from Ray: ray.md
  - API reference: api.md
  - Glossary: glossary.md

theme:
  name: material
  font: false # The site loads nothing from elsewhere.
  features: [content.code.copy, navigation.footer]
  palette:
    - media: "(prefers-color-scheme: light)"
      scheme: default
    - media: "(prefers-color-scheme: dark)"
      scheme: slate

markdown_extensions:
  - pymdownx.highlight
  - pymdownx.snippets:
      check_paths: true
  - pymdownx.superfences

plugins:
  - search
  - mkdocstrings:
      handlers:
        python:
          paths: [python]
          options:
            heading_level: 3
            show_root_heading: true
            show_if_no_docstring: true
            show_source: false
            show_overloads: false
            separate_signature: true
            merge_init_into_class: true
            members_order: source
            filters: ["!^_"]
