"""Makes `import ray` give Treadle, for libraries that were written for Ray and cannot be edited.

Ray Core is served by Treadle. Ray's own libraries are loaded, as they are, from Ray's installed wheel. Its extension is
never loaded, so no process of Ray's can start. See journal/rays-libraries.md.

| Part | What it is for |
|---|---|
| `importer` | Decides where each module of `ray` comes from, and patches modules as they are imported. |
| `adapter` | All that the importer knows of a library. |
| `wheel` | Finds Ray's wheel, and checks its release. |
| `core` | The private parts of Ray Core that libraries use. |
| `daft`, `data`, `modin`, `prefect`, `train`, `tune` | One library's `ADAPTER` each. |

To add a library, give it a folder, and a line in `importer._FOLDERS`.
"""
