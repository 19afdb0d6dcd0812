"""digest.py OUT TRACE N: the N worst episodes."""
import sys,json,glob,os,re,datetime,collections
out,tr,n=sys.argv[1],sys.argv[2],int(sys.argv[3])
d=json.load(open(out+"/r.json")); t0=d["start"]; names={}; rows=[]
sh=lambda s:re.sub(r"(k)eeper-|(m)erger-|(c)oordinator-",lambda m:m.group(m.lastindex),s)
for l in open(tr):
    p=l.rstrip("\n").split("\t")
    if len(p)!=5: continue
    if p[2]=="name": names[p[1]]=sh(p[4]); continue
    rows.append((float(p[0])-t0,names.get(p[1],"B"),p[2],int(p[3]),sh(p[4])))
logs=[]
for f in glob.glob(out+"/logs/*.log"):
    if "etcd" in f: continue
    for l in open(f):
        m=re.match(r"(\S+)Z \w+ (.*)",l)
        if not m or re.search("is live|archive is av|cannot merge|handed of|finished its",l): continue
        x=m[2]
        if e:=re.match(r"partition=(\d+) leads epoch=(\d+) with (\d).*after (.*)",x): x=f"p{e[1]} lead{e[3]} "+"/".join(re.findall(r"\d+",e[4]))
        x=re.sub(r".* serves .*","serves",x).replace("partition=","p")
        logs.append((datetime.datetime.fromisoformat(m[1]+"+00:00").timestamp()-t0,sh(os.path.basename(f)[:-4]),sh(x)[:70]))
s=d["records"][-1]
print({k:s[k] for k in s if re.search("ack_max|ack_p99|send_delay_max|final_p50|_cpu_ms|worst_freeze_us",k)})
fin=[r for r in rows if r[2]=="FINAL" and r[0]>0]
for _ in range(n):
    if not fin: break
    w=max(fin,key=lambda r:r[3]); fin=[r for r in fin if abs(r[0]-w[0])>1.5]
    a,b=w[0]-w[3]/1e3-.1,w[0]+.03
    last=max([l for l in logs if l[2]=="stopping" and l[0]<b],default=(0,))[0]
    print(f"== {w[3]}ms ends {w[0]:.2f}, {w[0]-last:.2f} after a stop; times rel. to send")
    z=a+.1; best={}
    for r in rows:
        if a<=r[0]<=b:
            k=(r[2],r[1],re.sub(r"\d+","",r[4])[:40] if r[2]=="retry" else "")
            if k not in best or r[3]>best[k][3]: best[k]=r
    cnt=collections.Counter(); o=[]
    for r in sorted(best.values(),key=lambda r:-r[3]):
        cnt[r[2]]+=1
        if cnt[r[2]]<=4 and r[2]!="FINAL": o.append(r)
    print("; ".join(f"{(r[0]-z)*1e3:.0f} {r[1]} {r[2]}={r[3]} {r[4][:60]}".strip() for r in sorted(o)))
    print("; ".join(f"{(l[0]-z)*1e3:.0f} {l[1]} {l[2]}" for l in sorted(logs) if a-.2<=l[0]<=b)[:700])
