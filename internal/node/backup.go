package node

import "github.com/gendry-freight/reprise/internal/server"

func (n *node) addBackupRoutes(*server.Routes) {}
