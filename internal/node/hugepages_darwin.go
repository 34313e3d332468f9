package node

func requestHugePages() {}
