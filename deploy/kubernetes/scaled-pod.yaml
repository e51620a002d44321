# One node of a cluster that grows and shrinks. Apply treadle.yaml for the nodes that always stay. Then run this in a pod
# that has the key, and whose service account may create, list and delete pods:
#
#   treadle scale --address treadle:7400 --max 30 --cpus 4 --kubernetes scaled-pod.yaml
#
# The scaler names each pod, and sets TREADLE_JOIN and TREADLE_MACHINE_NAME in its containers.
apiVersion: v1
kind: Pod
metadata:
  name: named-by-the-scaler
  labels: {app: treadle-scaled}
spec:
  restartPolicy: Never
  # The scaler deletes a pod only after its node has left. This and --drain-deadline are for evictions.
  terminationGracePeriodSeconds: 120
  automountServiceAccountToken: false
  enableServiceLinks: false
  securityContext: {runAsNonRoot: true, runAsUser: 1000, fsGroup: 1000, fsGroupChangePolicy: OnRootMismatch}
  # Two pods on one machine would look like two machines, and so might hold both copies of an object.
  affinity:
    podAntiAffinity:
      requiredDuringSchedulingIgnoredDuringExecution:
        - topologyKey: kubernetes.io/hostname
          labelSelector:
            matchExpressions: [{key: app, operator: In, values: [treadle, treadle-scaled]}]
  # Anyone may write to the top of an emptyDir, and a node refuses a folder that another user could replace.
  initContainers:
    - name: private-state
      image: treadle
      command: [mkdir, --parents, --mode=700, /volume/private]
      securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
      volumeMounts:
        - {name: state, mountPath: /volume}
  containers:
    - name: node
      image: treadle # Built from deploy/Containerfile, and pushed to your registry.
      args: [node, --listen=$(POD_IP), --join=$(TREADLE_JOIN), --dir=/state/node, --drain-deadline=120]
      env:
        - {name: POD_IP, valueFrom: {fieldRef: {fieldPath: status.podIP}}}
        - {name: TREADLE_HOME, value: /state/home}
        - {name: TREADLE_KEY_FILE, value: /key/cluster.key}
      resources:
        limits: {cpu: "4", memory: 16Gi}
      securityContext: {allowPrivilegeEscalation: false, capabilities: {drop: [ALL]}}
      volumeMounts:
        - {name: key, mountPath: /key, readOnly: true}
        - {name: state, mountPath: /state, subPath: private}
  volumes:
    - {name: key, secret: {secretName: treadle, defaultMode: 0440}}
    - {name: state, emptyDir: {}}
