"""Seven queries of TPC-H that shuffle, each as SQL for DuckDB and as a Dask program. `tpch.py` runs them.

A Dask program takes a function that reads a table, and computes a pandas frame with the same columns as the SQL. Each
calls `optimize` first, since `compute` alone does not fuse tasks, and dask.distributed is faster when they are fused.
"""

from collections.abc import Callable
from typing import Any, NamedTuple

from pandas import Timestamp

Read = Callable[[str], Any]


class Query(NamedTuple):
    sql: str
    program: Callable[[Read], Any]


QUERIES: dict[int, Query] = {}


def query(number: int, sql: str) -> Callable[[Callable[[Read], Any]], None]:
    return lambda program: QUERIES.update({number: Query(sql, program)})


def between(table: Any, column: str, start: str, end: str) -> Any:
    return table[(table[column] >= Timestamp(start)) & (table[column] < Timestamp(end))]


def with_revenue(items: Any) -> Any:
    return items.assign(revenue=items.l_extendedprice * (1 - items.l_discount))


def first(table: Any, count: int, **ascending: bool) -> Any:
    return (
        table.sort_values(list(ascending), ascending=list(ascending.values()))
        .head(count, compute=False)
        .optimize()
        .compute()
    )


@query(
    3,
    """select l_orderkey, o_orderdate, o_shippriority, sum(l_extendedprice * (1 - l_discount)) as revenue
    from customer join orders on c_custkey = o_custkey join lineitem on l_orderkey = o_orderkey
    where c_mktsegment = 'BUILDING' and o_orderdate < date '1995-03-15' and l_shipdate > date '1995-03-15'
    group by all order by revenue desc, o_orderdate limit 10""",
)
def shipping_priority(read: Read) -> Any:
    customers, orders, items = read("customer"), read("orders"), read("lineitem")
    customers = customers[customers.c_mktsegment == "BUILDING"]
    orders = orders[orders.o_orderdate < Timestamp("1995-03-15")]
    items = items[items.l_shipdate > Timestamp("1995-03-15")]
    joined = customers.merge(orders, left_on="c_custkey", right_on="o_custkey")
    joined = with_revenue(joined.merge(items, left_on="o_orderkey", right_on="l_orderkey"))
    totals = joined.groupby(["l_orderkey", "o_orderdate", "o_shippriority"]).revenue.sum(split_out=True)
    return first(totals.reset_index(), 10, revenue=False, o_orderdate=True)


@query(
    5,
    """select n_name, sum(l_extendedprice * (1 - l_discount)) as revenue
    from customer join orders on c_custkey = o_custkey join lineitem on l_orderkey = o_orderkey
    join supplier on l_suppkey = s_suppkey and c_nationkey = s_nationkey
    join nation on s_nationkey = n_nationkey join region on n_regionkey = r_regionkey
    where r_name = 'ASIA' and o_orderdate >= date '1994-01-01' and o_orderdate < date '1995-01-01'
    group by all order by revenue desc""",
)
def local_supplier_volume(read: Read) -> Any:
    regions = read("region")
    nations = regions[regions.r_name == "ASIA"].merge(read("nation"), left_on="r_regionkey", right_on="n_regionkey")
    joined = nations.merge(read("customer"), left_on="n_nationkey", right_on="c_nationkey")
    orders = between(read("orders"), "o_orderdate", "1994-01-01", "1995-01-01")
    joined = joined.merge(orders, left_on="c_custkey", right_on="o_custkey")
    joined = joined.merge(read("lineitem"), left_on="o_orderkey", right_on="l_orderkey")
    joined = joined.merge(read("supplier"), left_on=["l_suppkey", "n_nationkey"], right_on=["s_suppkey", "s_nationkey"])
    totals = with_revenue(joined).groupby("n_name").revenue.sum().reset_index().optimize().compute()
    return totals.sort_values("revenue", ascending=False)


@query(
    9,
    """select n_name, year(o_orderdate) as year,
    sum(l_extendedprice * (1 - l_discount) - ps_supplycost * l_quantity) as profit
    from part join partsupp on p_partkey = ps_partkey join supplier on s_suppkey = ps_suppkey
    join lineitem on ps_partkey = l_partkey and ps_suppkey = l_suppkey
    join orders on o_orderkey = l_orderkey join nation on s_nationkey = n_nationkey
    where p_name like '%green%' group by all order by n_name, year desc""",
)
def product_type_profit(read: Read) -> Any:
    parts = read("part")
    suppliers = read("supplier").merge(read("nation"), left_on="s_nationkey", right_on="n_nationkey")
    joined = parts[parts.p_name.str.contains("green")].merge(
        read("partsupp"), left_on="p_partkey", right_on="ps_partkey"
    )
    joined = joined.merge(suppliers, left_on="ps_suppkey", right_on="s_suppkey")
    joined = joined.merge(read("lineitem"), left_on=["ps_partkey", "ps_suppkey"], right_on=["l_partkey", "l_suppkey"])
    joined = joined.merge(read("orders"), left_on="l_orderkey", right_on="o_orderkey")
    profit = joined.l_extendedprice * (1 - joined.l_discount) - joined.ps_supplycost * joined.l_quantity
    joined = joined.assign(year=joined.o_orderdate.dt.year, profit=profit)
    totals = joined.groupby(["n_name", "year"]).profit.sum(split_out=1).reset_index().optimize().compute()
    return totals.sort_values(["n_name", "year"], ascending=[True, False])


@query(
    10,
    """select c_custkey, c_name, c_acctbal, c_phone, n_name, c_address, c_comment,
    sum(l_extendedprice * (1 - l_discount)) as revenue
    from customer join orders on c_custkey = o_custkey join lineitem on l_orderkey = o_orderkey
    join nation on c_nationkey = n_nationkey
    where o_orderdate >= date '1993-10-01' and o_orderdate < date '1994-01-01' and l_returnflag = 'R'
    group by all order by revenue desc limit 20""",
)
def returned_items(read: Read) -> Any:
    items, orders = read("lineitem"), between(read("orders"), "o_orderdate", "1993-10-01", "1994-01-01")
    joined = orders.merge(items[items.l_returnflag == "R"], left_on="o_orderkey", right_on="l_orderkey")
    joined = joined.merge(read("customer"), left_on="o_custkey", right_on="c_custkey")
    joined = with_revenue(joined.merge(read("nation"), left_on="c_nationkey", right_on="n_nationkey"))
    keys = ["c_custkey", "c_name", "c_acctbal", "c_phone", "n_name", "c_address", "c_comment"]
    return first(joined.groupby(keys).revenue.sum(split_out=True).reset_index(), 20, revenue=False)


@query(
    12,
    """select l_shipmode, count(*) filter (o_orderpriority in ('1-URGENT', '2-HIGH')) as high,
    count(*) filter (o_orderpriority not in ('1-URGENT', '2-HIGH')) as low
    from orders join lineitem on o_orderkey = l_orderkey
    where l_shipmode in ('MAIL', 'SHIP') and l_commitdate < l_receiptdate and l_shipdate < l_commitdate
    and l_receiptdate >= date '1994-01-01' and l_receiptdate < date '1995-01-01' group by all order by l_shipmode""",
)
def shipping_modes(read: Read) -> Any:
    items = between(read("lineitem"), "l_receiptdate", "1994-01-01", "1995-01-01")
    is_late = (items.l_commitdate < items.l_receiptdate) & (items.l_shipdate < items.l_commitdate)
    items = items[items.l_shipmode.isin(["MAIL", "SHIP"]) & is_late]
    joined = read("orders").merge(items, left_on="o_orderkey", right_on="l_orderkey")
    high = joined.o_orderpriority.isin(["1-URGENT", "2-HIGH"]).astype("int64")
    totals = joined.assign(high=high, low=1 - high).groupby("l_shipmode")[["high", "low"]].sum()
    return totals.reset_index().optimize().compute().sort_values("l_shipmode")


@query(
    13,
    """select orders_placed, count(*) as customers from (
        select count(o_orderkey) as orders_placed
        from customer left join orders on c_custkey = o_custkey and o_comment not like '%special%requests%'
        group by c_custkey
    ) group by all order by customers desc, orders_placed desc""",
)
def customer_distribution(read: Read) -> Any:
    orders = read("orders")
    orders = orders[~orders.o_comment.str.contains("special.*requests")]
    joined = read("customer").merge(orders, left_on="c_custkey", right_on="o_custkey", how="left")
    counts = joined.groupby("c_custkey").o_orderkey.count(split_out=True).to_frame("orders_placed")
    totals = counts.groupby("orders_placed").size().optimize().compute().rename("customers").reset_index()
    return totals.sort_values(["customers", "orders_placed"], ascending=False)


@query(
    18,
    """select c_name, c_custkey, o_orderkey, o_orderdate, o_totalprice, sum(l_quantity) as l_quantity
    from customer join orders on c_custkey = o_custkey join lineitem on o_orderkey = l_orderkey
    where o_orderkey in (select l_orderkey from lineitem group by l_orderkey having sum(l_quantity) > 300)
    group by all order by o_totalprice desc, o_orderdate limit 100""",
)
def large_volume_customers(read: Read) -> Any:
    totals = read("lineitem").groupby("l_orderkey").l_quantity.sum(split_out=True).reset_index()
    joined = read("orders").merge(totals[totals.l_quantity > 300], left_on="o_orderkey", right_on="l_orderkey")
    joined = joined.merge(read("customer"), left_on="o_custkey", right_on="c_custkey")
    columns = ["c_name", "c_custkey", "o_orderkey", "o_orderdate", "o_totalprice", "l_quantity"]
    return first(joined[columns], 100, o_totalprice=False, o_orderdate=True)
