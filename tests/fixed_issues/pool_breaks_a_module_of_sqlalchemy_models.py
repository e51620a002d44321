# venv: .venv-libraries
"""A module of ordinary SQLAlchemy models fails in a pool's process, once the driver has built a query from it.

Promise: L3 (a program gets what the standard pool gives it, or a typed error).
Cause: that of wrong-pool_splits_a_modules_object_in_two. Use fills the table's caches, so `Mirror._update` rebinds its
name to the driver's copy, which has another MetaData than the mapped classes have.
With `--control`, the driver builds no query first.
"""

import sys
import tempfile
from pathlib import Path

import treadle
from support.pools import advised_pool as Pool

folder = tempfile.TemporaryDirectory()
Path(folder.name, "models.py").write_text("""
from sqlalchemy import Column, ForeignKey, Table, select
from sqlalchemy.orm import DeclarativeBase, Mapped, mapped_column

class Base(DeclarativeBase): pass

link = Table("link", Base.metadata, Column("user", ForeignKey("users.id")))

class User(Base):
    __tablename__ = "users"
    id: Mapped[int] = mapped_column(primary_key=True)

def query():
    return str(select(User).join(link))
""")
sys.path.insert(0, folder.name)
import models  # noqa: E402

if "--control" not in sys.argv:
    models.query()
with treadle.init(num_cpus=1, object_store_memory=64 << 20), Pool(1) as pool:
    try:
        found = pool.apply(models.query)
    except Exception as error:
        found = f"{type(error).__name__}: {str(error)[:60]}"
if found != models.query():
    print(f"BUG: got {found}")
    sys.exit(1)
print("ok: the process built the same query")
