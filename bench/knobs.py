"""Times the main job under experimental settings: `python bench/knobs.py g32,STRIPE_FROM=99999 g400,ONE_ROW=9999`."""
import os,sys,json,subprocess,time,tempfile
sys.path.insert(0,os.path.dirname(__file__))
import main_job as m
os.environ["TREADLE_HOME"]=tempfile.mkdtemp()
def busy():
    f=list(map(int,open('/proc/stat').readline().split()[1:])); return (sum(f[:3])+sum(f[5:7]))/100
def one(*o):
    b=busy(); r=json.loads(m.output_of(sys.executable,"bench/shuffle.py","--defer-check",*o)[-1]); return f"{r['wall_s']:.2f}/{busy()-b:.0f}"
for spec in sys.argv[1:]:
    kind,*kn=spec.split(",")
    for k in [k for k in os.environ if "KNOB" in k]: del os.environ[k]
    for k in kn: a,b=k.split("="); os.environ["TREADLE_KNOB_"+a]=b
    if kind=="e": out=[one() for _ in range(3)]
    elif kind=="f": out=[json.loads(m.output_of(sys.executable,"bench/shuffle.py","--runtime","none")[-1])["floor_s"] for _ in range(2)]
    elif kind=="nb":
        with m.cluster(32) as c:
            o=f"{sys.executable} bench/shuffle.py --address {c.address}"
            *r,t=map(json.loads,m.output_of(sys.executable,"bench/neighbours.py","--address",c.address,"--","sh","-ec",f"{o};{o}"))
            out=[x["wall_s"] for x in r]+["p50",t["p50_ms"],"p99",t["p99_ms"]]
    elif kind[0]=="g":
        with m.cluster(int(kind[1:])) as c:
            out=[]
            for _ in range(3): out.append(one("--address",c.address)); c.await_idle()
            out.append("sparse")
            for _ in range(2): out.append(json.loads(m.output_of(sys.executable,"bench/sparse_readers.py",c.address)[-1])["wall_s"]); c.await_idle()
    else:
        with m.cluster(int(kind)) as c:
            out=[]
            for _ in range(3): out.append(one("--address",c.address)); c.await_idle()
    print(spec,*out,flush=True)
