# For Zensical: `make docs`.
site_name: Treadle
site_description: Runs Python tasks and actors on a cluster, and hands back futures

nav:
  - Quick start: index.md
  - Writing programs:
      - Coming from Ray: ray.md
      - Code and packages: environments.md
      - Working on a cluster: working.md
      - Tasks: tasks.md
      - Actors: actors.md
      - Values: values.md
      - Pools and queues: pools.md
      - Placement groups: placement-groups.md
  - Data:
      - Data frames: dataframes.md
      - Shuffling tables: shuffles.md
      - Large shuffles: large-shuffles.md
      - Ray Data, Tune and Train: ray-libraries.md
  - Beyond one driver:
      - Submitting jobs: jobs.md
      - Resuming a job: resume.md
      - Publishing results: publishing.md
      - Detached actors: detached.md
      - Shared names: shared.md
  - Clusters:
      - Running a cluster: cluster.md
      - Security: security.md
      - Sharing a cluster: sharing.md
      - Monitoring: monitoring.md
      - Stores and disks: storage.md
      - Running out of memory: memory.md
      - Draining and restarting nodes: restarts.md
      - Spot machines: spot-machines.md
      - Growing and shrinking: scaling.md
      - Slow machines and bad links: faulty-machines.md
  - Reference:
      - What Treadle promises: promises.md
      - Known issues: known-issues.md
      - Performance: performance.md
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
