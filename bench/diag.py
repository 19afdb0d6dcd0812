import sys, json, shutil, os, contextlib, tempfile
sys.path[:0]=["bench","tests"]
import run_rolling_upgrade as r
out=os.environ["OUT"]; shutil.rmtree(out,ignore_errors=True); os.makedirs(out)
orig=r.report_results
def rep(records,steps,limit):
    json.dump({"records":records,"steps":steps,"start":START[0]},open(out+"/r.json","w"))
    m=[x["time_to_final_max_us"]//1000 for x in records if "second" in x]; q=[x["time_to_final_p99_us"]//1000 for x in records if "second" in x]
    w=[(steps[i][0],steps[i+1][0]) for i in range(1,len(steps)-2)]
    for v in sorted(set(V)): print("variant",v,[max(m[a:b],default=0) for i,(a,b) in enumerate(w) if V[i%len(V)]==v],"mean p99",[sum(q[a:b])//(b-a) for i,(a,b) in enumerate(w) if V[i%len(V)]==v])
    return orig(records,steps,limit)
r.report_results=rep
START=[]
roll=r.roll_cluster
install=r.install_release; V=os.environ.get("V","0"); n=[0]
def install2(*a):
    open("/tmp/scale-variant","w").write(V[n[0]%len(V)]); n[0]+=1; install(*a)
r.install_release=install2
def roll2(c,s,*a):
    START.append(s); return roll(c,s,*a)
r.roll_cluster=roll2
@contextlib.contextmanager
def td(prefix): yield out
r.tempfile=type("T",(),{"TemporaryDirectory":staticmethod(td)})
sys.exit(r.main())
